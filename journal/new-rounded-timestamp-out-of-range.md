# A rounded timestamp did not restore

## Found by

An independent model tester, report `backup`.

## Symptom

`timestamp(0)` rounded the largest timestamp to the year 294277, which `COPY` rejects.

## Cause

The range was not checked after rounding.

## Fix

It is. A value that is already stored still fails to restore.

## Cost

None.

## Test

`BackupValuesTest.RoundsNoTimestampOutOfRange`.
