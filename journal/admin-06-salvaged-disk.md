# ADMIN-6: One disk from a salvage elsewhere imposed its commits or fenced every node

## Found by

An independent model tester, report `recovery`.

## Symptom

Five intact nodes adopted a forced restart that nobody had run on them, or all became `fenced`.

## Cause

A node heeded any longer list of forced restarts from one peer.

## Fix

R6 now requires that the peer has an active log replica, or that four nodes have sent the list. Up
to three foreign disks achieve neither. An empty disk still adopts any list. `force-restart` refuses disks of
different histories, and `cluster status` names them.

A tester found that the first version kept a node without `wal/` out of every later full restart: it counted
the senders by a membership that it did not have (`ForcedRestartTest.NodeWithoutItsWalJoinsALaterColdStart`).

## Cost

A full restart waits for an operator if only three replicas have a forced restart and another has a disk from
before it.

## Test

`ForeignDiskTest.SalvagedDiskDoesNotImposeItsCommits` and `SalvagedDiskHaltsNoNodeOfAWorkingCluster`.

`tests/known_issues/disks_before_forced_restart_block_restart.py` shows what remains.
