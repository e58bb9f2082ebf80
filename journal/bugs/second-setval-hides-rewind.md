# A last `setval` hid that its transaction had repeated a rival's value

## Found by

An independent model tester, script `second_setval_hides_rewind.py`.

## Symptom

An import that resynchronized its sequence before and after its inserts committed an id that another session had taken.

## Cause

The commit took the last assignment for the start of the new counter.

## Fix

The earliest value that the transaction has reserved from any new counter of the sequence counts too.

## Cost

Such an import gets `40001` beside a rival.

## Test

The script, in `tests/regressions`, and `SequenceCacheTest.LaterAssignmentDoesNotHideARepeatedValue`.
