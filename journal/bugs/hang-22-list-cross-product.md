# HANG-22: Two `IN` lists search their cross product

## Found by

An independent model tester, report `queries`.

## Symptom

Two lists of 50,000 values on one index gave no answer in 30 s.

## Cause

The scan searched for every combination.

## Fix

Above 10,000 combinations, the scan reads the next index entry and skips the list elements before
it. Rejected: using only the first list, which would scan whole regions for `region = ANY($1) AND id
= ANY($2)`.

A list on an expression of the index is still enumerated, because its value is not read from the
entry.

## Cost

Such a scan reads ranges, so at `SERIALIZABLE` it conflicts with more writes.

## Test

`PlanShapeTest.TwoListsSkipTheCombinationsThatTheIndexLacks`, which had not ended after 30 s without
the fix. `tests/sql/scripts/list_combinations.sql` compares the rows with PostgreSQL.
