# A `%ROWTYPE` variable kept the old columns of its table

## Found by

Independent model testers, script `row_variable_keeps_old_columns.py`.

## Symptom

After `ALTER TABLE` in the same block, rows were assigned by position to the old fields, so values were shifted or rounded and then stored.

## Cause

The fields were fixed at the declaration.

## Fix

A variable remembers the catalog of its fields. At its first use under another one, its values move by column id. A value keeps its old type until the whole row is assigned.

## Cost

One pointer comparison for each use of a variable.

## Test

`tests/sql/scripts/row_type_functions.sql`, and the script in `tests/regressions`.
