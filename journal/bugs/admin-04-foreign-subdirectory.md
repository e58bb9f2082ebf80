# ADMIN-4: The `wal/` or `pages/` of another cluster was accepted

## Found by

An independent model tester, report `recovery`.

## Symptom

One foreign `wal/` overwrote five intact replicas, and a foreign `pages/` was served.

## Cause

Only the top of a data directory had an identity.

## Fix

Each subdirectory has an empty directory whose name identifies the cluster and the node, and a node refuses to
start with another. A file was rejected, because a damaged block in it would keep a node from repairing
itself.

The subdirectories of an earlier release get their owner at the first start. Afterwards, one without an owner
is refused. At that start, E5 keeps a `wal/` that is ahead of four intact replicas from being copied.

Nothing in a `pages/` of an earlier release names its cluster. Requiring a WAL that continues its checkpoint was
rejected, because commit `9e4685c` truncated past checkpoints (ADMIN-17). Copying all pages again would leave no
source, because every node is upgraded at once. Each node therefore catches up, and compares its pages with three
other replicas before it serves any. Replicas at different checkpoints are comparable, because each version has an origin.

A comparison of all pages keeps a cluster of 100 GB down for an estimated half hour. The first version therefore covered
256 MiB, divided among the segments. That served a larger store which shared those pages with this cluster, such as one
restored from its backup. All pages are now compared: the cost arises once, and only for a store without a label.

A shorter foreign `wal/` fed its entries to lagging page stores. Restart messages now carry checksums of the last
commits, and a mismatch is a conflict (E4). If the peers have dropped those entries, the restart skips them, and the
replica serves no entry until then.

## Cost

If four disks are old copies or lag at the first start after the upgrade, it can need `force-restart`. That start
waits for the comparison. A replica that an earlier release has left with wrong pages must be emptied. The protocol
version rises.

## Test

`DataDirectoryTest.RefusesASubdirectoryOfAnotherCluster`, `LegacyPageCheckTest`, `EntryDigestsTest`, and in
`tests/regressions`: `foreign_wal_at_upgrade_overwrites_replicas.py`, `foreign_pages_at_upgrade_are_served.py` and
`shorter_foreign_wal_at_upgrade_is_applied.py`. `UnverifiedPagesTest` covers the refusal, and
`StepwisePageComparisonTest` a foreign page beyond the first step.
