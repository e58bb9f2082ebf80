# Skipping logs in sync_logs

Status: chosen.

## Problem

A round needed four replies for each of the 16 logs, and went to every storage node. Killing three of 24 nodes, which held
only logs that no writer had opened, stopped every read. At 1,500 commits/s, interactive transactions added 1 packet per
commit with 6 nodes, and 22 with 48.

A round cannot simply omit a closed log. If it reopens unnoticed, a strong read misses commits, and V6 admits two winners.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Put the logs without a segment on the nodes of other groups | With 16 segments or more, every log has one, and a round still spans 96 nodes |
| Probe the logs of the member writers | A writer becomes a member by a commit, which may be its own, so it opens its slot first |
| Registrations in memory | A restarted replica would have to ask the unused log again, so a full restart would need every node |
| A durable bit for each slot, on the replicas of log 0 | The log of a removed writer would be needed forever, as would every log of an upgraded volume |
| **A durable epoch for each slot, on the replicas of log 0 (L6, S10)** | |

The registry only grows, like a promise, so R2, R3 and the takeover protect it without a new exchange. Log 0 shares its nodes
with segment 0. Opening an epoch takes one more round trip and WAL write.

S10 need not know that a position is a close marker: an epoch above the registered one has sent no attempts.

## Cheaper rounds

- Three replicas that lack an entry prove that it was not chosen. The fifth and sixth replies can therefore lower a round's
  targets, and it then awaits fewer entries that are still in flight.
- A completion used to wake the fibers of all eight overlapping rounds. It now wakes only its own.
- After a stale transaction, the next 2,000 blocks synchronized at their start. Under `READ COMMITTED`, the first
  statement then ran a second round.

The gains of these three were not measured separately.

## Not done

- **A round at `BEGIN`** cannot serve a statement that arrives later: a commit may be acknowledged in between.
- **A keyed write's row count before its confirmation** saves one client round trip, unless `COMMIT` follows. It needs a
  re-execution of the statement, or a client that updates its own latest row through another writer gets `40001`.
  It does not apply to `FOR UPDATE` or `RETURNING`.
- **Awaiting only the entries that touch a statement's leaves** needs their pages in the replies, and withheld output.
- A process that starts still needs the quorum of every log that was ever used, because snapshots include its last entry.
