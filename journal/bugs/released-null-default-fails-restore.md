# A routine of 0.4.0 with `DEFAULT NULL` did not restore

## Found by

An independent model tester, with `released_null_default_fails_restore.py`.

## Symptom

The restore rejected the routine with `42P13`, and then its dependents.

## Cause

That release discarded the default, so the signature has a required parameter after an optional one.

## Fix

Under `quorate.restore_mode`, such a parameter gets `DEFAULT NULL`. The output of `pg_dump` still fails until the
routine is created again.

## Cost

None.

## Test

`RestoreScriptTest.SuppliesANullDefaultThatAnEarlierReleaseDiscarded`
