# A node that missed a move does not rejoin through a writer

## Found by

An independent model tester, report `retirement-volume-fixes`.

## Symptom

With 12 storage nodes, a node that reached only the writer kept its old membership. The writer then lost two more links, and stopped,
although it had four to every group.

## Cause

From reading the code: `NodeContext::handle_request` collects the evidence of E6 only from the replicas of the used logs, and the
released groups share at most one node with them.

## Fix

The request names the nodes whose evidence is missing, and its receiver asks three of them. Asking every storage node was
rejected without code, because each receiver would do so every 100 ms.

## Still open

From reading the code, not reproduced: if only four replicas of a released group run, and two of them have missed a move too, the
node has [too few holders](stale-nodes-wait-for-each-other.md).

## Test

`tests/regressions/stale_node_behind_writer_never_rejoins.py` and `DisjointGroupsTest`.
