# Declarations of PL/pgSQL were not enforced, or failed without `0A000`

## Found by

Independent model testers, script `plpgsql_variables_differ.py`.

## Symptom

A `CONSTANT` was assigned by `CALL`, and NULL to a `NOT NULL` row. `%TYPE` missed loop variables and labels. A `record` lost its composite type and the scale of its fields. A row could not be an `OUT` argument.

## Cause

The interpreter lacked these cases.

## Fix

They follow PostgreSQL. `$0`, and an assignment to a slice or a `jsonb` key, give `0A000`.

## Cost

None.

## Test

`tests/sql/scripts/routine_variables.sql`, and the script in `tests/regressions`.
