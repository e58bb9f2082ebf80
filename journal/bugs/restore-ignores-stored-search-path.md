# A logical restore ignored the database's `search_path`

## Found by

An independent model tester, with `logical_restore_ignores_database_search_path.py`.

## Symptom

A `CHECK` whose function names a table outside `public` stayed `NOT VALID`.

## Cause

The stored settings followed the validation, whose sessions set their own.

## Fix

The restore runs the stage `settings` before the validation, also for an earlier backup, and opens new sessions. A failed
validation is repeated with the `search_path` and `TimeZone` of the database, and then with those of the superuser.

The first fix validated only with the superuser's stored settings, which no application need have. An independent model
tester found that regression, with `superuser_setting_fails_logical_restore.py`.

## Cost

A constraint that no longer holds is checked three times.

## Test

`tests/regressions/logical_restore_ignores_database_search_path.py` and `superuser_setting_fails_logical_restore.py`
