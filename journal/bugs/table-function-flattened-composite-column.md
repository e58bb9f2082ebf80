# A composite column of `RETURNS TABLE` was replaced by its fields

## Found by

An independent model tester, script `table_function_flattens_composite_column.py`.

## Symptom

`RETURNS TABLE (id int, price price, note text)` had four columns in `FROM`.

## Cause

`expand_record_columns` expanded every composite column, although such a call already has one for each field.

## Fix

It expands only the single column of a call.

## Cost

The fix does not apply inside views: see [the upgrade changed views](upgrade-changed-views-on-table-functions.md).

## Test

`tests/sql/scripts/composite_result_columns.sql`, and the script in `tests/regressions`.
