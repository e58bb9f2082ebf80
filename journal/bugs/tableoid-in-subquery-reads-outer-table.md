# `tableoid` in a subquery was that of the outer table

## Found by

An independent model tester, script `tableoid_in_subquery_reads_outer_table.py`.

## Symptom

A `DELETE` with `(tableoid, id) IN (SELECT tableoid, id FROM partition)` removed rows of other partitions.

## Cause

Only partitioned and system tables have the column, so its name was resolved in the outer query.

## Fix

The resolution stops with `0A000` at a query level that has another stored table, as it does outside a subquery.

## Cost

An unqualified `tableoid` in a join of a partitioned and a plain table is refused too. PostgreSQL finds it ambiguous.

## Test

The script, in `tests/regressions`, and `tests/sql/scripts/ddl_partition_hierarchies.sql`.
