# COPY and stable functions used a table that a new one had shadowed

## Found by

An independent model tester, as a lead from reading the code.

## Symptom

After a write under `READ COMMITTED`, another session created a table of the same name earlier in `search_path`. `COPY` stored its rows in the old table, and a
stable function read it.

## Cause

Only the relations of a query's own plan were resolved again in the newest catalog.

## Fix

For `COPY`, `CREATE TABLE AS` and a query that calls a stable routine, every relation is.

## Cost

Such a statement gets `40001` if any relation has been shadowed, or a routine or type changed, since the first write.

## Test

`kept_catalog_misses_shadowing_table.py`.
