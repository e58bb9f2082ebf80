# A `setval` under a row lock moves the sequence behind a rival's id (open)

## Found by

An independent model tester, with `losing_row_lock_holder_moves_sequence_back.py`.

## Symptom

Every user of a table first locks one row. One takes a default id. Another also gets the lock, calls `setval(s, max(id))` and later gets `40001`. The next default repeats the first one's id.

## Cause

The row lock is optimistic, and `confirm_reads` cannot see an uncommitted rival. A backward `setval` is deferred only after a table lock or a schema change.

## Failed attempt

`needs_private_counter` also returned true after a read of a table in a transaction with a write or a row lock. The script then passed. But without any rival,
`BEGIN; SELECT ... FOR UPDATE; SELECT setval(s, max(id)) FROM t; ROLLBACK` no longer moved the sequence: `nextval` gave 101, where PostgreSQL and the documentation give 2.
Each such commit would also be a schema change. The attempt was reverted.

Two designs were not implemented, because each leaves a race:

- The loser moves the counter forward again. Other sessions can take repeated values before it knows of its loss.
- The holder of the id checks the counter before its commit. The `setval` can pass between that check and the commit, unless it fences the table.

## Test

The script is an expected failure in `tests/known_issues`.
