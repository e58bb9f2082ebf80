# Any new role, type or routine made a prepared statement read `'now'` again

## Found by

Independent model testers, script `new_role_rereads_prepared_literal.py`.

## Symptom

The value of the literal changed after an unrelated `CREATE ROLE`.

## Cause

A plan depended on the versions of the three whole maps of names.

## Fix

Planning records the names of routines and types that it searches, the types that it finds, and whether it searches a role. A plan is reused while those are unchanged.

## Cost

Planning inserts one entry into a set for each function name and schema.

## Test

The script in `tests/regressions`.
