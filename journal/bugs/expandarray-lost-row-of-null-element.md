# `_pg_expandarray` in a select list lost the subscript of a NULL element

## Found by

An independent model tester, script `expandarray_of_null_element_loses_row.py`.

## Symptom

The whole row was NULL. No release had this bug.

## Cause

[The test for a call that has ended](record-syntax-differed.md) read only its first column.

## Fix

It requires that all columns are NULL.

## Cost

None.

## Test

`tests/sql/scripts/record_syntax.sql`.
