# A `BEFORE` trigger of a cascade runs as the calling role (open)

## Found by

An independent model tester, script `cascade_trigger_runs_as_calling_role.py`.

## Symptom

The trigger gets `42501`, or sees another `current_user`, where PostgreSQL 15 runs it as the owner of the referencing table.

## Cause

`run_on_children` omits the privilege check of the action, but keeps the role.

## Fix

None was built. Every owner here is a superuser, so PostgreSQL's rule would run functions that were never written as `SECURITY DEFINER` with all privileges, under the
settings of any role that may delete a parent. The error is the safer result, and the manual names the difference.

## Test

That script is an expected failure.
