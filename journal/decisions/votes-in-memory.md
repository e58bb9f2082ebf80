# Votes in memory, redo in the log entry

## Problem

The starting design makes each vote and its record durable at the segment replicas, then makes a log
entry durable. That is two fsyncs in series, and a restarting replica must merge votes, records and
versions from three peers for each segment, with incarnations per segment and a cold-start rule.
Four of the ten faults found in the first draft of that design were in this merge.

The durable vote buys little. Every start is treated as one from an old disk anyway, so the stored
votes are used only in a cold start.

## Options

| Option | Fsyncs on the path | Restart of a segment replica |
|---|---|---|
| Durable votes, then the entry | 2 | Merge from three peers, per segment |
| Votes in memory, imported from peers | 1 | The same merge, and a cold start must end every epoch |
| **Votes in memory, fence** | 1 | Wait until every attempt that predates the start is decided |

With all redo in the entry, pages are a function of the logs. A segment replica at any old
checkpoint is merely behind, so it needs no quorum and no incarnation: it replays. The only thing
that it cannot recompute is its votes, and those stop mattering once their attempts are decided. It
asks each writer for its next attempt sequence and waits for the log's low-water mark to pass it.
A cold start is then not a special case for segments at all.

The cost: a replica that cannot reach a live writer cannot resume voting, and redo crosses the
network twice (vote request and entry).

## Versions without reading the disk

"Page versions in memory" would be 1 GB per node at 2 TB over 12 nodes, loaded at each start.
Instead a replica remembers the versions of the last two checkpoint intervals, and the request
carries the writer's snapshot. If that snapshot includes everything the replica has forgotten, the
writer's base version already reflects it. Otherwise the replica rejects. Memory is bounded by the
write rate, and nothing is loaded at start.

This moves one duty to the writer: it must abort an attempt when it applies a rival's commit to the
same page, because a resent request carries the newer snapshot.

## One election instead of seal, end and grant

The starting design ends an epoch with single-decree Paxos and opens the next with separate grants.
Numbering entries across epochs makes both the same operation: take an epoch from four replicas, and
append a marker after the best log among them. A snapshot becomes one integer per slot. Gap filling,
the restart merge and the completion of a paused writer's entries all became one rule: copy from a
peer whose log is ahead.

## Wrong guesses

- A read-only SERIALIZABLE attempt was first released as soon as it had its votes. If it read an
  undecided version, a rival could slip in before that version won. The model confirmed the cycle.
- "A read vote conflicts with other writers" compared slots. A deposed process needs no log to
  validate a read, so it must compare epochs too.
- A replica that had copied only a chosen prefix could have it replaced by a longer log of a stale
  epoch. Appends and copies now stop at the chosen index.
- Certifying truncation per slot can leave no single replica with every log checkpointed. The page
  copy therefore combines several peers.
