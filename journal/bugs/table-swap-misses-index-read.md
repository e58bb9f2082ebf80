# A read of only a secondary index survived a table swap

## Found by

An independent model tester, report `ledger-record`.

## Symptom

Two `SERIALIZABLE` transactions committed a cycle, and a `READ COMMITTED` lock holder acted on the old table.

## Cause

A schema change and its proposal marked only the clustered tree (C1). An index-only scan, or a search without a
match, does not read that tree.

## Fix

Both mark every readable index. An incomplete one is not marked, because that would restart its online build.

## Cost

A schema change now also fails the open transactions whose validated reads, such as foreign key checks, used only a
secondary index of its table.

## Test

`tests/regressions/table_swap_misses_index_read.py` and `DroppedTreeTest.SerializableIndexReadLosesToATableSwap`.
