# A search under a row lock missed the insert of another holder

## Found by

An independent model tester, report `lock-fixes`.

## Symptom

A `READ COMMITTED` transaction locked a route, found no job with `SKIP LOCKED`, and closed it. A rival locked the
route `FOR SHARE` and inserted a job. Both committed.

## Cause

The commit ignored what such a search had missed, although a row lock excludes nobody before the commit.

## Fix

The commit checks the search if a rival may have passed an earlier lock (`txn/protected_searches.h`): the lock
covers a referenced key, its table has ever been read `FOR SHARE`, or replay ignores a change of its leaf.

Checking every search after a write was rejected. It brings back the [endless retries](later-skip-locked-fails.md).

The first fix omitted shared and named locks under replay, which report `snapshot-fixes` showed.

## Cost

Such a transaction gets `40001` if a row that [may match](protected-search-loses-to-unrelated-row.md) is added or changed, other than one that it
tried to lock. `FOR SHARE` reads one more entry per row, and the first one of a table writes it.

## Test

`SkipLockedTest.SearchUnderARowLockLosesOnlyIfTheInserterMayHaveNeededThatLock`
