# An `INSERT` that added no row passed a `TRUNCATE`

## Found by

`ReadCommittedScheduleTest`, in 3 of its first 47,000 schedules. The script is `empty_insert_passes_truncate.py`.

## Symptom

Under `READ COMMITTED`, `ON CONFLICT DO NOTHING` found its row. Another session truncated the table and missed the first one's later write. Both committed.

## Cause

The commit validates the guard of each relation that it has read and not written. The target of an `INSERT` did not count as read.

## Fix

It counts. Another schedule showed a reader that passed a `TRUNCATE` which `ROLLBACK TO` had undone, so such a commit now fences the table even if no query has followed.

## Cost

One more validated page for each partitioned target, and for each target of a transaction that has used a savepoint.

## Test

The script, in `tests/regressions`. Seed 50 of the schedules shows the second case.
