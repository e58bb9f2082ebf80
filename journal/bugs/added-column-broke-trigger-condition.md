# A new column called `old` broke a trigger's `WHEN`

## Found by

Independent model testers, script `added_column_breaks_trigger_condition.py`.

## Symptom

Every `UPDATE` failed with `42702`.

## Cause

The stored `old` was resolved as a column first.

## Fix

In a condition, the unqualified names `old` and `new` are always the rows, also for a rename or drop of a column. Every column needs a qualifier there.

## Cost

None.

## Test

`tests/sql/scripts/record_syntax.sql`, and the script in `tests/regressions`.
