# A role's open cursor ran as the superuser

## Found by

An independent model tester, script `open_cursor_runs_as_superuser.py`.

## Symptom

After a `SECURITY DEFINER` routine had written, an open cursor returned rows that its role could not read, or those of
the superuser.

## Cause

A write buffers the open cursors, and did so with the role and the `SET` clauses of the running routine. A fetch or
commit after `RESET ROLE` also ran the query of the earlier role.

## Fix

Buffering uses the role and settings of the client (`RoleScope`). A query that depends on the role is bound to a role
that opens it and is no superuser, or else to the role that buffers it. Buffering before each `SECURITY DEFINER` call
was rejected, because a routine that only reads would then have ended cursors with side effects.

## Cost

Fetching such a cursor as another role fails with `0A000`.

## Test

`CodeRoleTest.Cursor*`, `RoleClauseOfRoutineDoesNotApplyToCursor` and `RowsOfSuperuserAreNotFetchedAsAnotherRole`. The
script is in `tests/regressions`.
