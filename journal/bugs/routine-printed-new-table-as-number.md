# A routine printed a new table as a number

## Found by

An independent model tester, with `routine_sees_row_without_its_table.py`, of which this was the remainder.

## Symptom

Under `READ COMMITTED`, a function under a scan converted the `regclass` of a concurrently created table to its OID, and failed a domain constraint that had been dropped.

## Cause

Its query had a newer catalog than its assignments.

## Fix

A query with a newer catalog gives `40001` if it returns an OID type. So does a failed domain check after such a query.

## Cost

The schema change can be an unrelated one.

## Test

`tests/regressions/routine_prints_new_table_as_number.py`.
