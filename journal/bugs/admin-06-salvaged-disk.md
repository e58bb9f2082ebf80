# ADMIN-6: One disk from a salvage elsewhere imposed its commits or fenced every node

## Found by

An independent model tester, report `recovery`.

## Symptom

Five intact nodes adopted a forced restart that nobody had run on them, or all became `fenced`.

## Cause

A node heeded any longer list of forced restarts from one peer.

## Fix

R6 now requires that the peer has an active log replica, or that four storage nodes with logs have sent the
list. Three suffice if the list fences nothing, because the fault limit leaves only three current disks.
`force-restart` refuses disks of
different histories, and `cluster status` names them.

A tester found that the first version kept a node without `wal/` out of every later full restart: it counted
the senders by a membership that it did not have (`ForcedRestartTest.NodeWithoutItsWalJoinsALaterColdStart`).

The second version required four senders always, so three disks from before a forced restart kept the cluster
down. It also let a node without a WAL adopt any list: one foreign disk then fenced it, or made it a second
sender. Such a node now needs three peers that have the list or no logs, as every salvage has.

## Cost

Three disks from a salvage elsewhere are taken for current at a full restart, if the others hold nothing that
it discarded. Their contents equal those of a cluster with three disks that were rolled back.

## Test

`ForeignDiskTest.SalvagedDiskDoesNotImposeItsCommits` and `SalvagedDiskHaltsNoNodeOfAWorkingCluster`.
`SalvagedDiskChangesNoNodeWithoutAWal`, `ForcedRestartTest.ThreeDisksFromBeforeTheRestartJoinAColdStart` and
`SalvagedVolumeIsSalvagedAgain`.
