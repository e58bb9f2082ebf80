# A swap, `TRUNCATE` or `DROP` of a partitioned table discarded a concurrent insert

## Found by

An independent model tester, scripts `swap_discards_partition_created_after_read.py` and `swap_after_copying_partitions_loses_insert.py`.

## Symptom

A migration copied a partitioned table and then discarded it. An acknowledged row was lost if its partition was created after
the read, or if the migration had read the partitions by their names.

## Cause

The commit asked whether the altered table itself had been read, and compared each partition only with the snapshot of a read of that
partition. A rename alters only the partitioned table, and a new or pruned partition has no read.

## Fix

`list_overlapping_tables` returns every table through which a row can be reached. A read of any of them counts, for removals, new triggers,
replaced sequences and early freezes. Every member is compared with the snapshot of the first such read. If the catalog has changed since,
the commit fails without a comparison, because that snapshot can lack the tree.

Recording new partitions when the catalog moves was considered. It misses the pruned ones.

## Cost

A partition that was read in a later statement is compared with two snapshots. Under `READ COMMITTED`, any schema change between the first read
and the removal gives `40001` once if a member has no read at that snapshot. Unmeasured.

## Test

Both scripts, in `tests/regressions`, and `TableExclusionTest.ReadOfOneMemberCountsForItsPartitionHierarchy`.
