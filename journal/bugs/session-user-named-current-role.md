# `SESSION_USER` in a role command named the current role

## Found by

An independent model tester, script `session_user_names_current_role.py`.

## Symptom

In a `SECURITY DEFINER` routine or after `SET ROLE`, `REVOKE ... FROM SESSION_USER` did nothing, and `ALTER ROLE SESSION_USER` changed another role.

## Cause

The parser gave both keywords the empty name.

## Fix

They differ, and `resolve_role_name` resolves them for every command, including `OWNER TO` and `CREATE SCHEMA AUTHORIZATION`. `DROP ROLE` also protects the role of the session.

## Cost

None.

## Test

`RoleCommandsTest.SessionUserIsNotTheCurrentRole`, and the script in `tests/regressions`.
