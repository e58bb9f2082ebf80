# A constraint was validated without the `SET LOCAL` of its transaction

## Found by

An independent model tester, script `validation_ignores_set_local.py`.

## Symptom

`SET LOCAL ...; ALTER TABLE ... ADD CHECK` in one message stored a valid constraint over rows that violate it. A `SET` before a failing index build stayed.

## Cause

An online validation runs after the commit of its statement, which had already ended the settings.

## Fix

The tasks after a commit run with the settings of its transaction, and their result decides whether a `SET` stays.

## Cost

None.

## Test

The script, in `tests/regressions`.
