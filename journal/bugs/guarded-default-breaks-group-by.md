# A call with a guarded default never equalled itself

## Found by

An independent model tester, script `temporary_function_default_breaks_group_by.py`.

## Symptom

`GROUP BY` and `DISTINCT` failed on a call of a role's temporary function that had a non-constant default.

## Cause

The [check of the owner](default-of-role-runs-as-superuser.md) created a function object for each call, and expressions compare those by address.

## Fix

All calls share one function, which takes the routine's id as an argument.

## Cost

None.

## Test

The script, in `tests/regressions`.
