# One discarded disk, or a running writer, still made copies erase their replicas

## Found by

An independent model tester, report `replica-release-fixes`.

## Symptom

Every disk went back to a copy from before a drain, except one node's, or while a writer kept running. The copies adopted
the later membership and released their replicas, so they could no longer be used.

## Cause

[Rule E6](unconfirmed-membership-erases-replicas.md) counted holders that had no data:

- A copy that lost no replica adopted the membership on the word of one disk, and then counted as a holder of the replicas that it had gained.
- A writer passed on the holders of which it had heard at any time.

## Fix

A node that would become a replica without having been the learner needs three holders. Its own disk is not intact, so three
others are. A holder is passed on for 1 s after its last report.

## Cost

A rolled-back node that has missed a move to itself waits until three replicas of that group are up. In the second case, no
status says that commits are lost.

## Test

`MovedReplicasTest`
