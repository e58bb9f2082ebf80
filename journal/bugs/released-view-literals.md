# Two literals in views of 0.4.0 changed or did not restore

## Found by

A run of each SQL test script on release 0.4.0, followed by an upgrade, a dump and both logical backups.

## Symptom

A view with `'{1}'::days[]`, for a domain over `interval day`, had another value after the upgrade. One with
`'2027-01-10' IN (label, ends_on)` was refused with `0A000` by a restore.

## Cause

Two fixes for new views also applied to existing ones.

## Fix

Syntax version 1 reads such an array without the fields of the interval. A restore or dump keeps the text of a literal
with unrelated types.

## Cost

A check, index or generated column of 0.4.0 records no version, so it reads such an array as PostgreSQL does.

## Test

`RestoreScriptTest.KeepsTheLiteralsOfAViewOfAnEarlierRelease`
