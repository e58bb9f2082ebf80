# A record copy of a partition's row could not be passed on

## Found by

An independent model tester, script `record_copy_of_partition_row_fails.py`.

## Symptom

A trigger that assigned `NEW` to a record and passed it as the partitioned table's row got `42883`. That was a regression.

## Cause

A record had come to keep the row type of its value, and a partition's row type does not convert to its parent's.

## Fix

The copy of a partition's row stays an anonymous record.

## Cost

None.

## Test

That script, in `tests/regressions`.
