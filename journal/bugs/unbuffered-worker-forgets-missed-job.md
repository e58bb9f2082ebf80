# A schema change or large write hid a missed job from the commit

## Found by

An independent model tester, report `commit-order-fixes`.

## Symptom

A worker had [moved its snapshot past a missed job](moved-snapshot-hides-missed-job.md), and a producer's
`ON CONFLICT DO NOTHING` found the job that it had deleted. After `CREATE TABLE` or an 18 MB `INSERT`, the worker
committed instead of getting `40001`.

## Cause

Only `RowPlacer` read `has_missed_row`. A transaction that has left its write buffer commits its pages directly.

## Fix

A transaction with a missed row lists its protected searches when it leaves the buffer (`check_missed_rows`). An earlier
duplicate fails that statement. The reads of the markers are validated, so a later duplicate fails the commit.

## Cost

Such a transaction also loses to other changes of the leaves of those markers.

## Test

`tests/regressions/unbuffered_worker_forgets_missed_job.py`
