# A second `LOCK TABLE` hid a new partition from the lock of its parent

## Found by

An independent model tester, script `second_table_lock_omits_new_partition.py`.

## Symptom

An open insert into the partition committed after the holder had read it. This was a regression of 59d86ba4.

## Cause

The second `LOCK` takes a new snapshot. It compared the definitions of the locked tables, but not their partitions, so the commit did not fence a new one.

## Fix

`repeat_table_locks` also compares the partitions.

## Cost

The holder gets `40001`, as it did before that commit. It also does after `LOCK TABLE ONLY`.

## Test

The script, in `tests/regressions`.
