# Views on six system tables failed after an upgrade

## Found by

An independent model tester, with `upgrade_breaks_views_on_system_tables.py`.

## Symptom

They failed with `55000` or `42846`, and with them `pg_dump` and the restore of a new backup.

## Cause

The list of added columns lacked ten, and two columns had changed their types.

## Fix

The list now equals the difference between the system tables of each release and the current ones. The changed columns
are cast to the view's types.

## Cost

None.

## Test

`ReleasedSystemViewTest.KeepsItsColumnsAndRelationsAlsoInANewBackup`
