# A routine compared rows of two catalogs

## Found by

An independent model tester, script `routine_compares_rows_of_two_catalogs.py`.

## Symptom

Under `READ COMMITTED`, a `VOLATILE` function under a scan found equal rows unequal after a concurrent `ADD COLUMN`, type change or drop of the last column. Release 0.4.0 passes the script.

## Cause

Its argument had the row type of the statement's catalog, and its query that of a newer one. [The earlier check](routine-read-shifted-field.md) covered only moved fields and result types.

## Fix

The check of the result types also covers the types of the query's parameters and row variables. A later expression with a variable of a changed row type also gives `40001`.

## Cost

Such a query also gets `40001` if it uses only unchanged fields of the variable. A `record` variable that holds only the fields of a row keeps them, as in PostgreSQL.

## Test

The script and `routine_variable_keeps_old_row_type.py`, in `tests/regressions`.
