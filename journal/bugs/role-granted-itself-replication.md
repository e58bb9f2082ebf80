# Any role could give itself `REPLICATION`

## Found by

An independent model tester, script `role_grants_itself_replication.py`.

## Symptom

`ALTER ROLE depot REPLICATION` succeeded for `depot`, which could then read every published change.

## Cause

`changes_only_own_password` listed the forbidden options, and the new one was missing.

## Fix

It compares the statement with one that has only a name and a password, so a later option is forbidden by default. The check of temporary
definitions already lists what it allows.

## Cost

None.

## Test

`RoleCommandsTest.RoleChangesOnlyItsOwnPassword`, and the script in `tests/regressions`.
