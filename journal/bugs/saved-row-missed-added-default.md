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
A variable that is itself a row gets `initial_value` in `Variables::update_fields` (`row_variable_misses_default_of_added_column.py`), and an exception handler removes the values of undone columns.
Its new field is still `NULL` if all other fields are (as after a query without rows), if the column contains rows, or if `TRUNCATE` or a rewrite has discarded the value before the variable's next use:
`row_variable_misses_default_after_truncate.py` is an expected failure. `42804` was not used there, because it would also fail reads of the other fields.

## Test

The script and `nested_rows_get_no_wrong_field.py`, in `tests/regressions`. Both fail without the fix.
