# A rollback after a deferred `setval` repeated values

## Found by

An independent model tester, script `rollback_after_deferred_setval_repeats_values.py`.

## Symptom

After `LOCK TABLE`, `setval(s, max(id))`, 20 calls of `nextval` and `ROLLBACK`, another session got 8 to 25 again. A forward `setval` was lost too.

## Cause

All later calls used the private counter, which the rollback discarded.

## Fix

The old counter follows the private one forward, in the same independent commit, so a crash is covered too. A rollback discards only the rewind.
A reservation from the private counter fails with `40001` if a rival has erased the marker and can have taken the value.

## Cost

Such a reservation reads the marker and the old counter, and can write the latter. Unmeasured.

## Test

The script, in `tests/regressions`, `OutdatedRangeTest.RollbackDiscardsOnlyTheRewindOfADeferredSetval` and `OutdatedRangeTest.PrivateCounterDoesNotReturnTheValueOfARival`.
