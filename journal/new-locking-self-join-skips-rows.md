# An `UPDATE` skipped rows of a locking subquery on its own table

## Found by

An independent model tester, report `claim-fixes`.

## Symptom

A swap of two positions stored one of them twice, and a `LATERAL` lookup stored NULL. Some plans of PostgreSQL do the same.

## Cause

A locking clause skips the rows that its statement has changed, and it ran between the changes.

## Fix

Unless its input has a claim, such a statement reads all its rows before the first change.

## Cost

The input is buffered, and can spill.

## Test

`tests/regressions/locking_self_join_skips_rows.py` and `locking_lookup_of_target_stores_null.py`
