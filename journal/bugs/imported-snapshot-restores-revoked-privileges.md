# An imported snapshot restored revoked privileges

## Found by

An independent model tester, script `imported_snapshot_restores_revoked_privileges.py`.

## Symptom

After `REVOKE SELECT`, a new transaction read the table with `SET TRANSACTION SNAPSHOT`.

## Cause

All privileges are checked by the catalog of the snapshot, which the import replaced by an old one.

## Fix

The catalog of such a transaction has the tables of the snapshot, but the roles and the public routines of the catalog
that was current at the import. So no check has to know of the import. Refusing the import after any change of a role was
rejected, because it would have failed the initial copy of tables that the role may still read.

## Cost

An import copies the roles, if the schema has changed since the export.

## Test

`ImportedSnapshotTest.HasOldRowsAndCurrentPrivileges`. The script is in `tests/regressions`.
