# A logical restore ignored the database's `search_path`

## Found by

An independent model tester, with `logical_restore_ignores_database_search_path.py`.

## Symptom

A `CHECK` whose function names a table outside `public` stayed `NOT VALID`.

## Cause

The stored settings followed the validation, whose sessions set their own.

## Fix

The restore runs the stage `settings` before the validation, also for an earlier backup, and then opens sessions with
the stored `search_path` and `TimeZone`.

## Cost

None.

## Test

`tests/regressions/logical_restore_ignores_database_search_path.py`
