# An imported snapshot applied a later grant to a removed column or definition

## Found by

An independent model tester, script `imported_snapshot_applies_new_grant_to_old_definition.py`.

## Symptom

A role read a dropped column, and the old definitions of a view and a function, to which it never had access.

## Cause

The fix for revoked privileges gave the old catalog all current privileges.

## Fix

A role has only the privileges that both catalogs give it, directly or through `PUBLIC`.

## Cost

A grant after the export does not apply, as in release 0.4.0.

## Test

`ImportedSnapshotTest.RequiresPrivilegeAtExportToo`. The script is in `tests/regressions`.
