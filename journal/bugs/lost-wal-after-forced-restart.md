# After a forced restart, one lost `wal/` blocked every full restart

## Found by

An independent model tester, report `backup-fixes`.

## Symptom

The cluster stayed down with five intact disks.

## Cause

A regression of the fix of [ADMIN-6](admin-06-salvaged-disk.md), in no release. The node counted the senders
of the list of forced restarts by a membership that it had lost.

## Fix

A node without a WAL adopts the list of three peers.

## Cost

None.

## Test

`ForcedRestartTest.NodeWithoutItsWalJoinsALaterColdStart`.
