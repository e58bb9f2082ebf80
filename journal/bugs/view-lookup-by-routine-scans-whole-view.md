# A lookup in a view by a routine's result scanned the whole view

## Found by

An independent model tester, script `view_join_on_routine_scans_whole_view.py`.

## Symptom

200 lookups by primary key took more than 5 s instead of 3 ms.

## Cause

To keep the calls of a routine independent of hidden rows, a condition stayed outside the view if the routine read
another column.

## Fix

Such an operand is computed once each time the view is opened, and the condition moves into the view with that value.

## Cost

The routine also runs if the view has no rows.

## Test

`ViewSecurityTest.CallsOfARoutineDoNotDependOnOmittedRows`. The script is in `tests/regressions`.
