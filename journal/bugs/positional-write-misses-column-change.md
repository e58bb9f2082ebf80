# A `COPY` or `INSERT` without a column list stored values in the wrong columns

## Found by

An independent model tester, script `positional_write_misses_column_change.py`.

## Symptom

A block learned the order of the columns by a Parse, or from the catalog under `LOCK TABLE`. A migration moved a column, and the row (1500, 7) was stored as (7, 1500).

## Cause

PostgreSQL makes the migration wait for both. Here only an executed query recorded its relations.

## Fix

A Parse, `PREPARE` or `LOCK TABLE` in a block records each relation with its catalog. The commit of a writing block fails unless the name still stands for those columns, and perhaps further ones.

The record of a query could not serve, because it belongs to a snapshot, which a Parse does not take.

## Cost

One allocation for each block with a Parse. Such a block gets `40001` after a concurrent change of those columns even if it lists them. Unmeasured.

## Test

The script, in `tests/regressions`, and `DescribedRelationsTest`.
