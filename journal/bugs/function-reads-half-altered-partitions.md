# A function that `ALTER TABLE` called read partitions with the wrong columns

## Found by

An independent model tester, script `function_reads_half_altered_partitions.py`.

## Symptom

With `USING f(id)`, where `f` reads the partitioned table, the text `17` was committed as 14129. From `integer` to `numeric`, the writer ended.

## Cause

An action alters the members of a hierarchy in turn. The function was planned with the new columns of the partitioned table, and decoded the old rows of a partition.

## Fix

A `USING` clause, and the default or generation expression of a new column, are evaluated in the catalog from before the action. Constraints are checked
once every member is converted, because a `CHECK` can call such a function too.

## Cost

None.

## Test

The script, in `tests/regressions`, and `TableRemovalTest.RoutineOfAnAlterationReadsTheUnalteredPartitions`.
