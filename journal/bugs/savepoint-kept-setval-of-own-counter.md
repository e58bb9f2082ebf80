# ROLLBACK TO kept a setval after ALTER SEQUENCE

## Found by

An independent model tester, script `savepoint_keeps_setval_of_restarted_sequence.py`.

## Symptom

A transaction restarted or created a sequence. After `ROLLBACK TO` had undone an `ALTER SEQUENCE` and a `setval`, it stored an id twice.

## Cause

Only a `setval` of a committed counter was deferred. PostgreSQL gives an altered sequence new storage, which the rollback discards.

## Fix

`ALTER SEQUENCE` under a savepoint records a counter that the transaction has started, and a backward `setval` of it is deferred too. Rejected: a copy of the
counter at the `ALTER`, which a re-execution would overwrite behind its repeated values.

## Cost

None that was measured.

## Test

That script, in `tests/regressions`, and `savepoint_keeps_setval_of_own_counter.py`.
