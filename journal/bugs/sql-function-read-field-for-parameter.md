# An SQL function read a field instead of its qualified parameter

## Found by

An independent model tester, script `sql_function_reads_field_for_parameter.py`.

## Symptom

`function_name.parameter` read a field of a composite parameter with the name of the function. No release had this bug.

## Cause

SQL functions got the rule of PL/pgSQL, where the innermost name comes first.

## Fix

In an SQL function, the qualified names come first, as in PostgreSQL.

## Cost

None.

## Test

`tests/sql/scripts/routine_field_names.sql`, and the script in `tests/regressions`.
