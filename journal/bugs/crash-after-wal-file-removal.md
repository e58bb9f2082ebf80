# A crash after the removal of an unreadable WAL file hid the loss

## Found by

An independent model tester, from reading the code.

## Symptom

In a unit test, the next start replayed the remaining files without a gap, so a rolled-back log counted as
intact.

## Cause

The unreadable file was the only evidence until the next frame was durable, and it was removed before that.

## Fix

An empty marker file is created before the removal. It stands for a gap until that frame is durable.

## Cost

None.

## Test

`WriteAheadLogTest.CrashAfterTheRemovalOfAnUnreadableFileKeepsTheGap`.
