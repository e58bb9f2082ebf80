# A log that moved while the archiver was down left a gap

## Found by

An independent model tester, report `operator-tools`.

## Symptom

After all six storage nodes were replaced within 70 s, the archive had a gap.

## Cause

A node learned of a hold only from the archiver, so the new nodes truncated the log.

## Fix

The nodes repeat their holds, with their ages, in each `CheckpointReport` (`ArchiveHolds`).

## Cost

None; see also [restored holds](restored-archive-holds.md).

## Test

`MembershipTest.MovedLogKeepsTheEntriesOfASilentArchiver`, `ArchiveHoldsTest`.
