# An untyped parameter in a row gave a wrong value or ended the writer

## Found by

An independent model tester, script `untyped_parameter_in_row_crashes_writer.py`.

## Symptom

`SELECT ROW($1)::text, $1::interval` ended the writer, and an integer became an empty string.

## Cause

The row read the parameter as text without inferring that type. A later use inferred another one.

## Fix

After binding, one pass over the plan refuses with `42P08` every reference that still has no type, whichever construct left it. It allows
`$1 IS NULL` and a parameter that became text, which PostgreSQL refuses too, but which gave right results.

## Cost

One pass over the plan of a statement with inferred parameters.

## Test

`tests/sql/scripts/untyped_parameters.sql`, and the script in `tests/regressions`.
