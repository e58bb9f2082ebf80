# A replaced process made storage collect its successor's snapshots

## Found by

Protocol seed 320002586.

## Symptom

A replica no longer had a page version of the oldest snapshot of a writer. A read of it would have got `72000`.

## Cause

Two processes ran on one slot. The one that had lost its epoch still listed its snapshots, and storage took that list as
complete for the slot.

## Fix

A list that starts before the slot's last reported snapshot is not used. Every version from there on is kept.

## Cost

Page histories grow while the replaced process keeps a long snapshot. If two of its lists arrive without a heartbeat of the
successor in between, the second is used.

## Test

`SnapshotRetentionTest.HoldOfAReplacedProcessReleasesNoSnapshotOfItsSuccessor`
