# A re-executed loop returned rows that it had deleted

## Found by

An independent model tester, script `reexecuted_loop_returns_deleted_row.py`.

## Symptom

In its re-execution, a standalone `CALL` or `DO` fetched 10 rows of a locking loop at once, and so processed rows that it had deleted.

## Cause

The discarded execution counted as an earlier statement of the transaction, which made the program atomic.

## Fix

Each execution starts with the `has_statement` and `has_other_statement` of the first.

## Cost

None.

## Test

The script, in `tests/regressions`, and `ImplicitLockTest.ReexecutedLoopFetchesOneRowAtATime`.
