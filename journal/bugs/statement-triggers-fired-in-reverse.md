# `AFTER STATEMENT` triggers fired in reverse order, and other small differences of routines

## Found by

Independent model testers, script `small_routine_differences.py`.

## Symptom

The statement triggers of two referential actions or of a common table fired in reverse, after all row triggers. A failed `SELECT INTO` left a row half assigned. `RETURN NEXT` of a NULL row gave NULL.
A query of `pg_attribute` saw the schema change of its own function. A bound cursor that was never opened gave `22004`.

## Cause

The triggers were queued at the end, reversed for the sake of `ON CONFLICT`. Fields were stored one by one. A system table was generated from the catalog at its first use.

## Fix

Each modifying operator records where it ends, and the trigger is inserted into the queue there. All fields are converted before the first is stored.
A plan with a system table and a volatile routine keeps the catalog of its start.

## Cost

None measured.

## Test

`tests/sql/scripts/routine_variables.sql`, and the script in `tests/regressions`.
