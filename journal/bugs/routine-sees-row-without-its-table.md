# A routine saw a transaction's row, but not its `CREATE TABLE`

## Found by

An independent model tester, script `routine_sees_row_without_its_table.py`.

## Symptom

Under `READ COMMITTED`, a `VOLATILE` function under a scan read a row that named a new table, and `to_regclass` then returned NULL.

## Cause

Only a query of a table gets a new snapshot and catalog. An expression keeps the catalog of the statement, and a block without writes never confirms that read.

## Fix

Once such a query has used a newer catalog, a catalog function at an older one gets `40001`. A first attempt also failed the transaction's own later schema changes,
whose catalog has no change count.

## Cost

That `40001` also follows an unrelated schema change. Casts and the text of a `regclass` have [their own fix](routine-printed-new-table-as-number.md).

## Test

The script, in `tests/regressions`.
