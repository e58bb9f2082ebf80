# A node that restarts on a failed WAL disk is never replaced

## Found by

An independent model tester, report `node-fixes`.

## Symptom

The node reported "catching up" and kept its replicas indefinitely, although its zone had spare nodes.

## Cause

The removal of an unreadable WAL file was retried without a limit, and only writes counted as a stall.

## Fix

The removal counts as an unfinished write, so the node reports a stalled disk after 3 s.

## Cost

None expected; unmeasured.

## Test

`WriteAheadLogTest.RemovalOfAnUnreadableFileIsAnUnfinishedWriteUntilItSucceeds`.
