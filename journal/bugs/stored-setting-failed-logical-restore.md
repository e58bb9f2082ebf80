# A stored setting failed the validations of a restore

## Found by

An independent model tester, script `stored_setting_fails_logical_restore.py`.

## Symptom

With another `DateStyle` or custom setting of the superuser, valid constraints stayed `NOT VALID`. That was a regression.

## Cause

[Every attempt](restore-ignores-stored-search-path.md) ran in a session with the stored settings, and varied only two of them.

## Fix

The first attempt uses a session from before the stored settings.

## Cost

Twice as many connections in the last stages.

## Test

That script, in `tests/regressions`.
