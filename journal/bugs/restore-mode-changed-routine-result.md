# Restore mode changed the result of a routine

## Found by

An independent model tester, with `restore_mode_changes_check_with_null_domain.py`.

## Symptom

A logical restore failed to validate a `CHECK` whose routine casts `NULL` to a domain and catches the error.

## Cause

[An earlier fix](null-domain-field-aborts-restore.md) made every domain accept `NULL` in the whole session.

## Fix

The exemption does not apply inside a routine.

## Cost

None.

## Test

The script, in `tests/regressions`.
