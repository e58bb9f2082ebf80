# A restore did not validate a `CHECK` that needs a role's `search_path`

## Found by

A lead of an independent model tester.

## Symptom

The restore exited with 1, and left the constraint `NOT VALID`.

## Cause

It tried the settings of the database and of the superuser. Other roles did not exist yet.

## Fix

After the last stage, a rejected validation is repeated with each distinct `search_path` and `TimeZone` of a role.

## Cost

A constraint that no longer holds is scanned for each of them, and is reported last.

## Test

`tests/regressions/check_needs_search_path_of_role.py`
