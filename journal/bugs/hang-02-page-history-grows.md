# HANG-2: Many snapshots or a killed writer made storage memory grow without bound

## Found by

An independent model tester, report `storage`.

## Symptom

With 40 idle transactions beside a hot row, a storage node grew to gigabytes.

## Cause

A writer listed 32 snapshots, and storage kept every version after the last. It did the same after a silent
writer's last snapshot.

## Fix

A writer lists its 256 oldest long snapshots, and always a recent one. After 5 s of silence, its last snapshot
is kept like a long one.

## Cost

On a page with over 4,096 later versions, an unlisted snapshot can get `72000`: one beyond the 256, or one
taken within 1 s of a partition that lasts over 5 s. [Both](snapshots-beyond-256-expire-early.md) are
[fixed](recent-snapshot-lost-in-partition.md).

## Test

`SnapshotLimitTest.HistoryOfABusyPageStaysBoundedWithManySnapshotsAndADeadWriter`.
