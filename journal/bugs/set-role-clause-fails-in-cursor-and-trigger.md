# A `SET role` clause failed in a buffered cursor or a deferred trigger

## Found by

An independent model tester, script `set_role_clause_fails_in_cursor_and_trigger.py`.

## Symptom

A superuser's function got `42501`, unlike in release 0.4.0.

## Cause

Both run with a fixed role, which forbade every change of the role.

## Fix

The clause of a superuser's routine applies there, outside `SECURITY DEFINER` routines. The fixed role returns at the
end of the call.

## Cost

None.

## Test

`CodeRoleTest.RoleClauseReturnsToRoleOfCallingCode`. The script is in `tests/regressions`.
