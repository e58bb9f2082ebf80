# LEAD-2: Damage in the last WAL frame of four replicas lost a commit silently

## Found by

An independent model tester, report `core-histories`.

## Symptom

With one zone down, a changed byte in the last frame of the four other WALs lost that commit without a
report. That is beyond the limit of three damaged replicas, where the cluster should refuse to work.

## Cause

A last frame with a wrong checksum was taken for a torn write.

## Fix

A power loss can tear the last frame of all six WALs, and the cluster must then restart by itself. The first
analysis concluded that only a second write before each acknowledgement could tell that from damage. It
assumed that an unwritten sector can hold any bytes, but the WAL can choose them.

In format version 2, each sector has its own checksum, and a file is filled with valid blank sectors ahead of
the frames. A torn write leaves a mix of valid old and valid new sectors. Changed bytes, zeros and a
truncation leave an invalid one, and the replica then counts as lost. Each file starts with an empty frame,
so that its first frame with records is checked in the same way. A file whose first two frames are both
overwritten counts as a loss too.

A disk that returns exactly an earlier state is rolled back and not damaged, which no format can detect. The loss of the whole
newest WAL file is [detected since](lost-newest-wal-file-hides-commit.md).

## Cost

0.8% of the WAL's bytes, and one more pass over each frame. A new file is written twice; a reused one is
not. A disk that corrupts a sector during a power loss makes its replica count as lost.

## Test

`WriteAheadLogTest.{AnyFlippedBitOfTheLastFrameOfAFileIsAGap,ZeroedOrTruncatedLastFrameIsAGap,TornWriteIsNoGap}`
and `tests/regressions/damaged_last_wal_frame_loses_commit.py`.
