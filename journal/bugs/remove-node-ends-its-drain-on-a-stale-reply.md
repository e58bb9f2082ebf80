# `remove-node` deletes a node that still holds replicas

## Found by

An independent model tester, script `remove_node_ends_drain_on_stale_reply.py`.

## Symptom

During a drain, one poll was answered only by a partitioned writer. The command stopped the node,
deleted its directory with 11 replicas, and exited with 0.

## Cause

Each poll used the highest membership among its own replies. That writer's was from before the node
had replicas.

## Fix

The drain starts from the membership with which a writer confirms its commit, and accepts only higher
versions. It ends only in a membership in which the node is a draining member.

## Cost

None.

## Test

`tests/regressions/remove_node_ends_drain_on_stale_reply.py`.
