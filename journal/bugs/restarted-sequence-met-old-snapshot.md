# An open block took ids of a restarted sequence that its snapshot still had

## Found by

An independent model tester, scripts `restarted_sequence_collides_with_old_snapshot.py` and `open_insert_repeats_own_id_after_locked_setval.py`.

## Symptom

After another session's `TRUNCATE ... RESTART IDENTITY`, `INSERT ... ON CONFLICT DO NOTHING` dropped its row and committed. A plain insert got `23505`, also on an id
of its own transaction after a `setval` under `LOCK TABLE`.

## Cause

`nextval` follows the newest counter, and unique checks read the snapshot. So one statement mixed the states before and after a commit.

## Fix

A transaction gets `40001`, or is re-executed, if another session has repositioned the sequence and the next value is not beyond the snapshot's counter
and its own earlier values. The snapshot's counter is read only for a range of a generation that is new to the session.

The first version applied only after the use of a table. Another tester showed that the `nextval` can precede it (`early_nextval_collides_with_old_snapshot.py`).
The second failed even a single `SELECT nextval` (a third tester, `sequence_reset_fails_single_nextval.py`), so it now omits a transaction in which no table can follow at that snapshot.
That also omitted the first statement of a pipeline (a fourth tester, `flushed_nextval_collides_with_old_snapshot.py`). Only a statement that is known to be the whole transaction is now exempt.
With an explicit `CACHE`, the transaction's own last value was not recorded (a fifth tester, `restart_repeats_own_value_with_explicit_cache.py`). `State::transaction_value` now has it for every sequence.

## Cost

An insert beside a `setval(s, max(id))` that moves back into unused reserved values gets that `40001` too.

## Test

The six scripts, in `tests/regressions`. They fail without the fix.
