# Partial partitions

## Problem

Two failures of links stopped commits although every writer reached four replicas.

- With zone a cut from zone b only, restarted storage nodes never voted. V6 needs a fence from each
  open writer, and the unreachable writer kept its epoch through zone c.
- With the links between storage nodes cut, a dead writer's votes stayed, because only storage nodes
  close an epoch.

In the scripts of `partial_partition_test.cc`, nothing committed in 30 s. The seeds had missed both
because they checked progress only after repairing every link.

## Options

| Option | Verdict |
|---|---|
| A peer forwards the fence request | Fixes the first case only |
| Writers close epochs too | The marker needs its predecessor on four replicas, and replicas copy entries from each other. Restart, truncation and page repair need those links too, so each would need its own detour |
| A node that lacks a fence ends the writer's epoch | Aborts a healthy writer's transactions at each restart |
| Relay every message | A writer with one working link would keep its epoch, and one node would carry all its commits |
| **Relay storage-to-storage messages and the writers' control messages** | Chosen |

Only the last was built. It changes no safety rule and no model, because a relay is a network that
delays and duplicates.

One relay looked sufficient at first. With both failures at once, a node reaches the other zone's
writer only through its own writer and a node of zone c. Quorums intersect, so three links suffice.

Scripts that drop messages between two nodes would have been defeated by the detour. The simulator
therefore shows a relayed message to filters as one from its origin to its destination, and only a
blocked link can be bypassed.
