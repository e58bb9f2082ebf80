# Commands on a partitioned table omitted its partitions

## Found by

An independent model tester, scripts `validate_constraint_leaves_partitions_unpropagated.py` and `reindex_copy_of_partition_cannot_be_dropped.py`.

## Symptom

`quorate_verify_table` reported nothing while a partition was damaged. `VALIDATE CONSTRAINT` did not end the conflicts between inserts into partitions.
`DROP TABLE referenced, partitioned` failed with `2BP01`, and so did the drop of the `_ccnew` copy of an inherited index.

## Cause

The first three looked only at the named table. The copy kept the link to the index of the partitioned table.

## Fix

They use `list_table_hierarchy`, and the copy inherits nothing.

## Cost

None. The key of each partition is still marked in a schema change of its own.

## Test

Both scripts, in `tests/regressions`, `TableVerificationTest.PartitionedTableIncludesItsPartitions` and `tests/sql/scripts/ddl_partition_hierarchies.sql`.
