# The loss of the newest WAL file hid a commit

## Found by

An independent model tester, with `lost_newest_wal_files_hide_commit.py`.

## Symptom

All six nodes lost their newest WAL file. The cluster started without its commits, and reported nothing.

## Cause

Only a later file showed that a file was absent.

## Fix

The file `written-sequence` has the sequence number of the newest file. It is overwritten after that file's empty frame is durable, and before
its first records. A replay that ends at a lower number reports a gap, so the logs count as lost (R4), and continues above the recorded number.
That also detects a reused file that has gone back to its earlier contents.

The number is in one sector, so a torn write leaves the old or the new one. A damaged record is ignored, because the WAL itself is whole.
The loss of both files is still a rollback.

## Cost

One more synchronous write of 4 KiB, and two more directory syncs, for each WAL file of 16 MiB. They delay one group commit. The delay was not measured.

## Test

`WriteAheadLogTest.{MissingNewestFileIsAGapAlsoAfterAnInterruptedWrite,EarlierUseOfTheNewestFileIsAGap,LostRecordOfTheNewestFileIsNoGap}`
and `tests/regressions/lost_newest_wal_files_hide_commit.py`.
