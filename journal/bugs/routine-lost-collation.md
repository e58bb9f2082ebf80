# A routine lost the collation `C` of its arguments

## Found by

An independent model tester, script `routine_ignores_column_collation.py`.

## Symptom

For a column with `COLLATE "C"`, a trigger's `lower(NEW.code)` and a function's `lower(code)` gave `é` for `É`, unlike a query.

## Cause

Variables were bound with a type only, and a call had no collation.

## Fix

As in PostgreSQL, the arguments give a collation to the call, its result and its scalar variables. A routine is compiled once for each collation.
The field of a table's row has the collation of its column.

[A later fix](routine-got-wrong-collation.md) covers `record` and `%TYPE` variables, and a routine in `FROM`.

## Cost

A routine that gets a `name`, such as `current_user`, now changes only the case of ASCII letters in its variables, as in PostgreSQL.

## Test

That script and `tests/sql/scripts/routine_collations.sql`.
