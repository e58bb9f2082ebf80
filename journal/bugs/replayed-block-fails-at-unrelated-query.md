# With replay, any query after an outdated write got `40001`

## Found by

An independent model tester, script `replayed_block_fails_at_unrelated_query.py`.

## Symptom

Under `READ COMMITTED`, even `SELECT 1` failed after an `UPDATE` that had missed a commit, so the block never reached its replay.

## Cause

[An earlier fix](replayed-block-read-stale-copy.md) failed every result, because a temporary table or a setting can carry the outdated value.

## Fix

`OutdatedWrites` records the target tables of that write and of all later ones. A query that uses none of them, and no routine or trigger, is confirmed by itself.
The old rule remains if a write can have other effects: a trigger, a routine, a volatile function, a referential action or partitions.
Tracking trees in `RowTransaction` was rejected, because the replay can write an index that the outdated write has not.

## Cost

None measured. An error, an empty write and a command that is no query still give `40001`.

## Test

The script, in `tests/regressions`. `replayed_block_reads_stale_copy.py` and `replayed_block_reads_stale_temporary_copy.py` check the other direction.
