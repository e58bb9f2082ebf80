# A rounded timestamp did not restore

## Found by

An independent model tester, report `backup`.

## Symptom

`timestamp(0)` rounded the largest timestamp to the year 294277, which `COPY` rejects.

## Cause

The range was not checked after rounding.

## Fix

It is. For values that are already stored, a superuser's text `COPY` accepts exactly 294277-01-01. The range of a
`timestamptz` input is checked in UTC, because a dump can have any time zone.

## Cost

None.

## Test

`BackupValuesTest.RoundsNoTimestampOutOfRange` and `CopiesATimestampThatAnEarlierReleaseRoundedOutOfRange`.
