# ADMIN-10: A `bytea` above 32 MiB did not restore

## Found by

An independent model tester, report `backup`.

## Symptom

`COPY` failed with `54000`, also for arrays with long text.

## Cause

The limit of a value was applied to its text.

## Fix

`bytea` and arrays check the decoded size. Existing backups restore.

## Cost

None.

## Test

`BackupValuesTest.RestoresValuesWithLongTextForms`.
