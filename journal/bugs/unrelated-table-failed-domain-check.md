# An unrelated schema change failed a routine that tests a domain

## Found by

An independent model tester, with `unrelated_table_fails_domain_check_in_routine.py`.

## Symptom

Under `READ COMMITTED`, a concurrent `CREATE TABLE` gave `40001` to a read-only query whose routine caught the violation of a domain, or selected a `regclass`. No release has this bug.

## Cause

[An earlier fix](routine-printed-new-table-as-number.md) failed both after any newer catalog.

## Fix

A violation gives `40001` only if `may_type_differ` for its domain.

## Cost

None. The query of an OID type still fails: its types are checked before its values are known, and a value can name an object that the older catalog lacks.

## Test

The script, in `tests/regressions`. It fails without the fix. The remainder is the expected failure `unrelated_table_fails_routine_with_regclass.py`.
