# A node that missed a move does not rejoin through a writer (open)

## Found by

An independent model tester, report `retirement-volume-fixes`.

## Symptom

With 12 storage nodes, a node that reached only the writer kept its old membership. The writer then lost two more links, and stopped,
although it had four to every group.

## Cause

From reading the code: `NodeContext::handle_request` collects the evidence of E6 only from the replicas of the used logs, and the
released groups share at most one node with them.

## Fix

None was attempted. The writer would also have to ask the replicas of the released groups.

## Test

`tests/known_issues/stale_node_behind_writer_never_rejoins.py` is expected to fail.
