# A backup of 0.3.0 lost a view with `SELECT *` of a system table

## Found by

An independent model tester, with `released_backup_loses_view_on_system_table.py`.

## Symptom

The restore failed with `42701`, or the view gained columns.

## Cause

`CREATE VIEW` expanded the wildcard with the current columns.

## Fix

Under `quorate.restore_mode`, it hides the added columns if that gives the number of columns that the statement names.

## Cost

None.

## Test

`ReleasedSystemViewTest.KeepsItsColumnsInAReleasedBackup`
