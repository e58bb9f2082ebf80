# A saved row missed the default of an added column

## Found by

An independent model tester, with `saved_row_misses_default_of_added_column.py`.

## Symptom

Rows were saved in an array, and inserted again after `ADD COLUMN ... DEFAULT 4`. They had `NULL` in that column. No release has this bug.

## Cause

[The conversion of nested rows](nested-row-kept-old-columns.md) gave `NULL` to every new column.

## Fix

The field gets `ColumnSchema::initial_value`, as a stored row does.

## Cost

Without that value, the row gives `42804` if the column has a default or is generated, or if `TRUNCATE` or a rewrite can have discarded the value.
A new field of a variable that is itself a row is still `NULL`, where PostgreSQL 15 has the default: `row_variable_misses_default_of_added_column.py` is an expected failure.
No fix was attempted. `Variables::update_fields` would need `initial_value`, and cannot yet report an error.

## Test

The script and `nested_rows_get_no_wrong_field.py`, in `tests/regressions`. Both fail without the fix.
