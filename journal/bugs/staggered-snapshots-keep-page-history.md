# Snapshots that start a few seconds apart keep the whole history of a hot page

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: many open snapshots that start seconds apart, beside a hot row. Storage nodes keep the page's whole
history: 1.2 GiB each with 17 snapshots.

## Cause

`try_compact` collects only between snapshots that are over 4,096 versions apart, so the fix of
[HANG-2](hang-02-page-history-grows.md) does not cover this.

## Fix

Compaction keeps a snapshot's version and its successor (S7). It replaces the series between two snapshots by
one image whenever that is smaller. Only `cluster verify` needed the margin of 1,024 versions, because it read
at a snapshot just after that of its transaction. The writer now pins that exact snapshot.

## Cost

Each open snapshot still keeps up to one image and one revision of each page that has changed.

## Test

`SnapshotRetentionTest.HundredsOfStaggeredSnapshotsKeepOnlyTheirVersions`, and
`PageHistoryTest.{LongSnapshotsKeepOnlyTheirVersions,CompactionOfRevisionsInAnyOrderKeepsEveryRetainedVersion}`.
