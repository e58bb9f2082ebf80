# A replaced disk marked by `create-volume` does not rejoin after `add-node`

## Found by

An independent model tester, report `upgrade-operations`.

## Symptom

The cluster had its initial membership, and the cluster file listed a node that had not joined. A replaced disk that
`create-volume` had marked was still `recovering` after 30 s, and `cluster status` suggested `force-restart` on a working
cluster. The tester saw no data loss, and an unmarked disk rejoined.

## Cause

From the tester's reading: for a marked, empty disk, `LogStore::open` derives a membership of version 1 from the current
cluster file, with another checksum. `NodeContext::handle_notice` adopts only higher versions, so each side drops the
other's messages.

## Fix

Rule M9: a marked disk stays without a membership until four replicas of log 0 have shown that they have none. In an existing
volume it so adopts a peer's, like an unmarked disk.

Replacing the derived membership later was rejected without code. A [writer](writer-adopts-membership-of-marked-disk.md) or an empty node
could have adopted it by then.

## Cost

A new volume starts one tick later.

## Test

`tests/regressions/marked_disk_never_rejoins_after_add_node.py` and `RestartTest.MarkedDisksRejoinAlthoughTheirClusterFileHasAnotherNode`.
