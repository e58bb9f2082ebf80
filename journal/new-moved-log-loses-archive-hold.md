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

A node that restarts assumes a fresh hold, which now extends it by 30 minutes on all nodes.

## Test

`MembershipTest.MovedLogKeepsTheEntriesOfASilentArchiver`, `ArchiveHoldsTest`.
