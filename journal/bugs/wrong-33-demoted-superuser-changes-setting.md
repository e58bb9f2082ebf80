# WRONG-33: a demoted superuser could turn off the statement log

## Found by

An independent model tester, report `clients`.

## Symptom

After `ALTER ROLE ... NOSUPERUSER`, an open connection could still set `log_min_duration_statement`.

## Cause

The check read the setting `is_superuser`, which is fixed at the login.

## Fix

It follows the session's catalog, which `SET` refreshes first.

## Cost

None.

## Test

`tests/regressions/demoted_superuser_disables_statement_log.py`
