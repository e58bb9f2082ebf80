# A move of the snapshot hid a missed job, or a duplicate, from the commit

## Found by

An independent model tester, report `job-lock-fixes`.

## Symptom

A `READ COMMITTED` worker deleted a claimed job and searched its queue. A producer inserted another job, and its
`ON CONFLICT DO NOTHING` found the deleted one. If the worker ran a further `SKIP LOCKED` between these two statements,
it committed, although [it must fail](do-nothing-passes-deleted-job.md).

## Cause

That search moves the snapshot. The move and the commit each compared only their own two snapshots, and each saw only
one of the two changes.

## Fix

The move records which searches have missed a row, and which written claims have had a duplicate
(`record_missed_changes`). Later checks count both. A missed row still counts only after a deleted key that a rival may
have found.

## Cost

Each move after a write reads one marker for each written claim, and compares the earlier searches. A transaction with
400 claims beside a steady producer took 3.1 s, and 3.2 s before. Neither it nor 60 transactions with 4 claims failed.

The first version [was quadratic](snapshot-move-compares-all-searches.md) beside other updates, and
[omitted workers that leave their write buffer](unbuffered-worker-forgets-missed-job.md).

## Test

`tests/regressions/moved_snapshot_hides_missed_job.py`
