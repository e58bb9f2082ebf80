# A `regprocedure` literal of a dropped routine failed a dump and a verification

## Found by

An independent model tester, with `dropped_routine_in_regprocedure_literal_fails_dump.py`.

## Symptom

After `DROP FUNCTION`, `pg_dump` and `cluster verify --tables` ended with `42883` if a view or `CHECK` had such a literal.

## Cause

The value is a name, and creates no dependency. Stored SQL is bound again at each use, and the input of that type required the routine.

## Fix

A literal in stored SQL can outlive its routine, as one in a row or a backup can. Its cast to `oid`, and a new definition, still give `42883`.

## Cost

PostgreSQL refuses that drop, and so rejects the dump of that one definition.

## Test

The script, in `tests/regressions`.
