# The 257th open snapshot of a writer gets 72000 within seconds, without any fault

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: a writer has over 256 long snapshots. The newest get `72000` on a hot page within a minute.

## Cause

Since the fix of HANG-2, a writer lists only its 256 oldest long snapshots.

## Fix

A writer lists all its long snapshots. It sends a long list less often, which is safe because every unlisted
snapshot includes the last listed one. Compaction finds each snapshot's version by binary search.

## Cost

About 40 bytes per snapshot in a message that is sent at least every 2 s.

## Test

`SnapshotRetentionTest.HundredsOfStaggeredSnapshotsKeepOnlyTheirVersions`.
