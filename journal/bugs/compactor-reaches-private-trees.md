# The shard compactor deletes rows of an unrelated table, and fails a lone reload

## Found by

An independent model tester, scripts `resumed_writer_compacts_foreign_table.py` and `reload_loses_to_shard_compactor.py`.

## Symptom

A writer that resumed after a replacement had used its slot deleted 20 of the 30 rows of a new table. A lone transaction that
reloaded a table and queried it by time got `40001` in every attempt.

## Cause

A scan registered its index with the compactor even if the transaction had created that index. The compactor searched the
spilled pages, and had the missing separators posted. After a rollback the registration stayed, and the replacement allocated
the same page id for a table, whose rows the compactor took for markers.

## Fix

Rule F3. `ShardedTreeRegistry::add_tree` takes the transaction, and ignores its own trees. `suspend_markers`, which also
registered a tree, no longer does. The compactor refuses an entry with a value or without a stamp.

The registry is not cleared with the epoch: the id of a committed tree is never allocated again, and running transactions
need the registry to compare their scans.

The other background work was read for the same mistake. Separators and merges were guarded. But a lost interactive
transaction took its own spills for concurrent writes, and could request a contention split of a private tree.
`RowPlacer` now skips those trees. No test shows that case.

## Cost

Markers that a transaction leaves in its own new index wait until a later transaction uses that index.

## Test

Both scripts, and `SpilledPageTest.CompactorDoesNotReachAPrivateTree`.
