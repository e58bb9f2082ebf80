# The calls of a `STABLE` function revealed the rows that a view hides

## Found by

An independent model tester, script `stable_function_reveals_hidden_view_rows.py`.

## Symptom

A temporary function that raises a notice was called once more if a hidden row passed another condition, so a binary search found hidden values.

## Cause

A comparison moved into the view if its other operand read no column of the view. Its guard covered an error of that operand, but not a visible effect.

## Fix

The guard and the comparison share one cached value. An operand with a routine that reads another column cannot be cached, and keeps its condition
outside the view. So does a correlated subquery, if the statement calls any routine.

## Cost

`view.id = f(other.column)` no longer searches an index of a view that hides rows. `view.id = f($1)` still does.

## Test

`ViewSecurityTest.CallsOfARoutineDoNotDependOnOmittedRows`, and the script in `tests/regressions`.
