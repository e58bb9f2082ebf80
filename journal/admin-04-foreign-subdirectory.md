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

The subdirectories of an earlier release get their owner at the first start, so a mix-up at that very start is
not detected. Afterwards, one without an owner is refused.

## Cost

None.

## Test

`DataDirectoryTest.RefusesASubdirectoryOfAnotherCluster`.
