# A membership change failed a running load

## Found by

An independent model tester, script `membership_change_fails_running_load.py`.

## Symptom

A load got `40001` long before its `COMMIT`, when a storage node was added.

## Cause

The change aborted the spills that were being voted on.

## Fix

Such a spill is submitted again.

## Cost

None.

## Test

`tests/regressions/membership_change_fails_running_load.py`
