# A rollback kept the `setval` of a reversed sequence

## Found by

An independent model tester, script `reversed_sequence_keeps_setval_after_rollback.py`.

## Symptom

After `ALTER SEQUENCE ... INCREMENT -1`, `setval` and `ROLLBACK`, the sequence repeated committed ids.

## Cause

Only the uncommitted direction decided whether a `setval` is deferred.

## Fix

It is deferred if it moves the counter back in either that direction or the committed one.

## Cost

None measured.

## Test

The script, in `tests/regressions`.
