# The catalog reordered the columns of a foreign key

## Found by

An independent model tester, report `application-sql`.

## Symptom

`pg_get_constraintdef` and `conkey` had the order of the parent's index.

## Cause

Only that order was stored.

## Fix

A table option holds another declared order, so no stored struct changes. Existing keys keep the order of the
index.

## Cost

None.

## Test

`tests/sql/scripts/ddl_constraint_names.sql`.
