# ADMIN-29: A logical backup replaced a file

## Found by

An independent model tester, report `backup`.

## Symptom

A file that appeared at the output path during the backup was overwritten.

## Cause

The path was checked only at the start.

## Fix

The final rename uses `RENAME_NOREPLACE`, or an exclusive creation where that is unsupported.

## Cost

None.

## Test

`BackupFileTest.KeepsAFileThatAppearsDuringTheBackup`.
