# ADMIN-21: `remove-node` overwrote concurrent changes of the cluster file

## Found by

An independent model tester, report `operations`.

## Symptom

A node that was added during the drain vanished from the file.

## Cause

The command wrote back what it had read before the drain.

## Fix

It reads the file again afterwards. Every change of the file locks its directory from its read to its write.

## Cost

None.

## Test

`tests/regressions/remove_node_overwrites_cluster_file.py`.
