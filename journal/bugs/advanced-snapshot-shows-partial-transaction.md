# A `REPEATABLE READ` transaction saw part of another one

## Found by

An independent model tester, report `lock-fixes`.

## Symptom

A worker found no job, took an advisory lock and searched another queue. It then read a count that had been
committed together with a job.

## Cause

A regression of the [new snapshot for `SKIP LOCKED`](later-skip-locked-fails.md), in no release. The
comparison of the earlier reads omitted the searches of `SKIP LOCKED`.

## Fix

Under `REPEATABLE READ`, the snapshot stays if such a search has missed a row.

## Cost

None.

## Test

`SkipLockedTest.RepeatableReadKeepsTheSnapshotOfAnOutdatedSearch`
