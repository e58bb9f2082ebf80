# Nodes without pages made a replaced survivor erase the only ones

## Found by

An independent model tester, report `salvage-evidence-fixes`.

## Symptom

All six replicas lost `pages/` but kept `wal/`. At their start, a node that the repair had replaced released its replicas, so
no salvage from it was possible. This is beyond the fault limit.

## Cause

A holder under rule E6 was judged by its logs alone.

## Fix

The evidence of E6 also lists the segments whose pages a replica or retired node has. A node that has the pages of a segment
releases its replica only if another node has reported them within 1 s. A page store lacks a segment if its checkpoint does not
list it, or holds nothing of a log that is truncated.

The holders are counted as before. The new condition is per segment and needs one node, which may be
[at another version](stale-nodes-wait-for-each-other.md), so a node waits only while no reachable replica can serve that segment.

Delaying only the erasure would not have helped. The adoption also drops the node's logs and its assignment, and a salvage needs both.

## Cost

- A membership notice has two more lists of segments. No stored format changes.
- If three replicas of a segment have lost their pages and the other three are down, a node that has missed a whole move of that
  segment waits for one of those. From reading the code, it also waits if each of the three has a gap from the start of some log,
  until one has copied the pages. Emptying the node ends the wait.

## Replaced

The [quarantine](../decisions/replica-quarantine.md) has replaced the reports of pages, because an old, damaged or
[emptied](node-without-log-reports-pages.md) page store could still report a segment.

## Test

`tests/regressions/nodes_without_pages_erase_survivor.py`, `LostPagesTest`, and
`StaleNodesTest.NodesRecoverBesideThreeLostPageStores` for availability within the fault limit.
