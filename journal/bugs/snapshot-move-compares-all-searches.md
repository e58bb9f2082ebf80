# Each move of the snapshot scanned the range of every earlier search

## Found by

An independent model tester, report `commit-order-fixes`.

## Symptom

A `READ COMMITTED` worker claimed 200 jobs, one per statement, behind 20,000 finished rows. While another client updated
those rows, the claims took 16 s instead of 2 s. No result was wrong.

## Cause

[Recording missed rows](moved-snapshot-hides-missed-job.md) compared each earlier search in two snapshots at every
move, so the number of scans was quadratic in the claims.

## Fix

The move omits searches that no erase precedes, because their missed rows never count. That does not help a worker that
deletes its jobs, so it also compares overlapping ranges in one pass (`record_missed_rows`).

| 200 claims by | Before | After |
|---|---|---|
| `UPDATE` | 15.9 s | 2.0 s |
| `DELETE` | 19.7 s | 1.9 s |

## Cost

From reading the code, each move still scans the disjoint ranges of all earlier searches that follow an erase and have a
changed leaf.

## Test

Only the duration differs, so no test without a speed target fails without the fix. The table is from the tester's script.
New cases in `tests/regressions/moved_snapshot_hides_missed_job.py` check that overlapping searches keep their own ranges
and filters.
