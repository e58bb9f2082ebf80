# Workers on one page conflicted if they looked up each other's jobs

## Found by

A comparison of the manual with that of commit `9e4685c`.

## Symptom

A worker got `40001` if its first statement had looked up a job by key that another worker then deleted.

## Cause

A cost of the fix of [DATA-12](data-12-skip-locked-corrupts-index.md). Once the leaf of a locked row had
changed, the placement compared every point read.

## Fix

It does so only if the row itself may have been written or locked between the snapshot and its lock, which the
[redo history](row-lock-misses-undone-change.md) shows. The watch covers the time after the lock.

## Cost

None.

## Test

`SkipLockedTest.WorkersThatLookUpEachOthersJobsAllCommit`
