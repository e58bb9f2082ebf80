# A snapshot taken just before a partition gets `72000` (open)

## Found by

An independent model tester, report `core-histories`.

## Symptom

After a partition of 70 s, a transaction that had started just before it could not read a busy row.

## Cause

From reading: only snapshots older than 1 s get a long hold, and the hold of the last heartbeat expires after
one minute. Since [HANG-2](hang-02-page-history-grows.md), 5 s suffice on a page with over 4,096 later
versions.

## Fix

Not attempted.

## Test

`tests/known_issues/recent_snapshot_lost_in_partition.py`, an expected failure.
