# DATA-21: replay on a contended table crashed writers

## Found by

An independent model tester, report `commit-path`.

## Symptom

Under replay, asyncpg's `fetchval` or `pg_current_xact_id()` on a contended table ended every writer
with a failed assertion in `ContentionScheduler::enqueue`.

## Cause

A loss during the wait for open transactions set the retry deadline while the transaction went on.
Its commit then reset the retry state but not the deadline. The next transaction, or the replay of a
commit that had failed as stale, inherited an empty state with priority 0, and priorities are unique
keys.

## Fix

The wait is deleted, with the statement restarts that depended on it. The deadline is now a field of
the retry state, so they cannot be reset separately. `submit` asserts that an attempt has a
priority.

The one-winner check of `tests/promises` again exempts only a blind append by a replayed
transaction, as it did before the wait existed.

## Cost

Interactive transactions of one writer on a hot page learn of a loss only at `COMMIT`. With all
fixes, TPC-C falls from 1,458 to 553 new orders/s, and with replay from 2,887 to 569 (medians of three
alternating runs). With 384 clients it falls below 100. This removal is the probable cause; it was not
measured by itself.

## Test

`tests/regressions/replay_with_asyncpg_crashes_writers.py`,
`SnapshotChoiceTest.WriteOnATableWithManyConflictsKeepsItsSnapshot` and
`CheckerTest.DetectsAReplayedLoserWhoseSnapshotMovedPastTheWinner`
