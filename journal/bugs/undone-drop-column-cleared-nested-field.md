# An undone `DROP COLUMN` cleared a field of nested rows

## Found by

An independent model tester, with `undone_drop_column_clears_nested_field.py`.

## Symptom

After an assignment to one field or element between a `DROP COLUMN` and its rollback, the other rows of the variable had `NULL` in that column.
The value of an undone `ADD COLUMN` appeared in the next added column. No release has these bugs.

## Cause

[The conversion of nested rows](nested-row-kept-old-columns.md) replaced the originals at each assignment. The id of an undone column is used again.

## Fix

The assignment of a field that contains no row keeps the originals. A row that lacks a restored column gives `42804`.
An exception handler converts the nested rows that its block has assigned, which removes the undone columns.

## Cost

If the undone block has assigned an element or a nested row, the variable gives `42804` until it is assigned as a whole. PostgreSQL keeps the other rows.

## Test

The script and `nested_rows_get_no_wrong_field.py`, in `tests/regressions`. Both fail without the fix.
