# The row of a partition did not convert to that of its parent

## Found by

Independent model testers, scripts `record_copy_of_partition_row_fails.py` and `partition_trigger_row_has_no_type.py`.

## Symptom

A trigger that passed `NEW`, or a record copy of it, as the partitioned table's row got `42883` or `42846`.

## Cause

`NEW` has the row type of the partition, which had no conversion to its parent's.

## Fix

The first fix left a record copy anonymous. That broke `EXECUTE ... USING` and `coalesce` on it, and did not help `NEW` itself. It is replaced by an implicit
conversion to the row type of each table above the partition, which overload resolution tries level by level.

## Cost

None.

## Test

Both scripts, in `tests/regressions`.
