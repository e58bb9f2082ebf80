# A role's parameter default ran as the superuser, and its column default reset the role

## Found by

An independent model tester, script `temporary_default_runs_as_superuser.py`.

## Symptom

The default of a temporary function called `setval` before the call failed. `set_config('role', 'none', false)` in a
default ended `SET ROLE`.

## Cause

The owner of a routine was checked after its arguments. Only the bodies of routines had a fixed role.

## Fix

Each such parameter default checks the owner when it is evaluated. Under `SET ROLE`, a role's default, `CHECK` or `WHEN`
fails with `42501` if it has a `set_config` that can name the role.

## Cost

Under `SET ROLE`, each write to the role's temporary table binds its defaults and checks. A computed setting name is
refused there.

## Test

`CodeRoleTest.ExpressionsOfRoleCannotResetRole`. The script is in `tests/regressions`.
