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

A foreign `pages/` at that start is still accepted if its checkpoint is behind the logs. It holds only positions,
and the WAL has usually dropped those entries. Requiring a WAL that continues the checkpoint was rejected,
because commit `9e4685c` truncated past checkpoints (ADMIN-17), so intact directories would be refused.

## Cost

If four disks are old copies or lag at the first start after the upgrade, it needs `force-restart`.

## Test

`DataDirectoryTest.RefusesASubdirectoryOfAnotherCluster`, `tests/regressions/foreign_wal_at_upgrade_overwrites_replicas.py`.
`tests/known_issues/foreign_pages_at_upgrade_are_served.py` shows what remains.
