# A row inside an array, a record or a parameter kept its old columns

## Found by

An independent model tester, with `outdated_row_value_compares_unequal.py` and `outdated_row_value_reads_shifted_field.py`.

## Symptom

After `ADD COLUMN`, `DELETE ... WHERE t <> ALL (saved_rows)` deleted every row. After `DROP COLUMN`, a field gave the value of its predecessor. Release 0.4.0 has both.

## Cause

A row value has field types, but no column ids. Only top-level row variables followed a change of their type.

## Fix

Variables and portals remember the catalog of their rows. `convert_outdated_rows` maps the fields by column id when a variable is read or a portal starts.

## Cost

Each schema change copies such a variable at its next use, and the memory limit does not count that copy. A variable or parameter gives `42804` if a nested field that is not `NULL` has changed its type.
A row that is in neither place, such as the result of a function that has itself altered the type, is not converted.

## Test

Both scripts and `nested_rows_follow_their_columns.py`, in `tests/regressions`.
