# The rows of a loop or cursor kept their old columns

## Found by

An independent model tester, with `loop_row_keeps_columns_of_loop_start.py`.

## Symptom

After a `DROP COLUMN` in the body of `FOR` or `FOREACH`, a nested row of a later iteration gave the value of another field.

## Cause

The buffered rows have the columns of the loop's start, but their assignment recorded the current catalog.

## Fix

A loop and a cursor remember their catalog, and convert each row before its assignment.

## Cost

After a schema change, each iteration compares the row types.

## Test

The script and `nested_rows_get_no_wrong_field.py`, in `tests/regressions`. Both fail without the fix.
