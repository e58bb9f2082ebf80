# Waiting for rows

Status: in use, by `quorate.on_conflict = wait`. Rules Q1 to Q4 of [Row turns](../../docs/protocol.md#row-turns) describe it.

## Problem

Most PostgreSQL applications never retry. Gitea returned HTTP 500 for 14 of 40 concurrent requests, and replay does not help `SELECT ... FOR UPDATE`.

## When a statement waits

| Option | Outcome |
|---|---|
| At each row, as PostgreSQL does | Not built: one round trip per row, and a snapshot that changes under an open scan |
| **Execute, claim all rows at once, and repeat the statement if one has changed** | One round trip per statement, shared with its `sync_logs` round. The executor only records keys |

Claims that are placed together would deadlock where PostgreSQL's ordered locks do not. So a statement that has to wait withdraws its later claims.
One-shot transactions share a mode, which keeps their chains. One that needs other rows in its third execution continues interactively.

The queue of page turns could not serve: an older claim takes a page from its holder, it has one entry per writer, and its turn expires. Row claims use the
same replicas, priorities and frames, but a table of their own.

## Turns are not only hints

The starting design let turns expire, with a holder that validates as if it had none. That holds for writes, row locks, unique keys and parent checks,
so no lost update depends on a turn. But the default mode also validates the *reads after a lock*, in place of PostgreSQL's waits. With that, locking an invoice and
then reading any busy row gives `40001`. Without it, a `FOR SHARE` that passes the holder leaves no trace, and the invoice closes without a line.

| Option | Objection |
|---|---|
| Every shared lock stamps its row | Each foreign key check writes its parent's leaf. A rolled-back or erased key still leaves no trace |
| Guards (W14) | A commit per locked row, and rows share them |
| Turns expire, and the commit confirms that four replicas have held them throughout | The shared holder can confirm, pause until its turn has expired, and then append. The next holder has read before that commit, and has its own turn throughout |
| **A turn ends only by release or with its epoch, like a vote** | A replica must relearn the turns after a start (Q3). `model/row_turns.pml` checks it |

So this departs from "claims are hints that expire" for rows. A turn is lost only with the epoch, and the transaction then gets `40001`.

Sessions that do not wait can still pass a holder. A log entry therefore marks the attempts that had their turns, in a field that only votes used. Each writer with waiting
sessions remembers the last unmarked write of each page, and a changed read fails the commit only on such a page (Q4).
Every marked attempt passes that record on among its pages. At first only splits and merges did, so an update of a primary key hid a new child from the deletion of its parent.

A spilled leaf is written before its commit, which links it without a record. So the children that a load had spilled before the snapshot of their parent's deletion
were ignored, and became orphans.

| Option | Outcome |
|---|---|
| Test each page on the path to the leaf | Not built: a leaf can be reachable only through a sibling link, and a marked attempt can move its entries elsewhere |
| Any unmarked write counts for every page | Not built: one default session on an unrelated table would bring `40001` back |
| **The commit of a transaction that has spilled is never marked, and counts for every page** | The log shows it by its commit marker. Omitted redo may hide one, so it counts too |

No other leaf becomes reachable without a record in the same attempt. Omitted redo keeps its records, splits and merges write both leaves, a recovery skips entries,
and an index build changes the schema.

## What the seeds found

Each was a needless `40001` in a run without faults.

- A deferred foreign key check had validated the *absence* of its parent.
- A speculation that the placement had not read counted as an unmarked write.
- `40P01` was confirmed like an error on the data, and replaced because the snapshot had aged during the wait.

Random schedules against PostgreSQL then showed two missing waits: a duplicate in a secondary index waits for an update of its row, and
any change of a unique key waits for `FOR KEY SHARE`.

Testers found what a second execution must not repeat. `setval` and the slot functions now first get the turns and a current snapshot, and the
statement is not repeated after them. The barrier of a table's first guard changed the schema version, and so stopped every snapshot from moving.

## Rates

`benchmarks/compare.py services-wait tpcc-wait --zone-rtt-ms 1 --scale 20 --warehouses 16` at `16ca3c11`, on 32 cores. Each cell is one closed loop of 5 s,
with clients that never retry. No transaction failed, and the data checks passed.

| Load | Quorate | PostgreSQL 18, 96 clients |
|---|---|---|
| `services`, commits/s | 10,367 at a p99 of 2,179 ms, with 900 clients | 9,298 at a p99 of 19 ms |
| TPC-C, new orders/s | 545 at a p99 of 889 ms, with 384 clients | The run was cut off by a time limit |

The target of 1.5 times PostgreSQL's rate is missed. Neither load was profiled. A TPC-C transaction holds its district or warehouse through a
round trip for each later lock or query, which is the likely limit.

## Next steps

- Move the snapshot across the schema change of an unrelated table. The catalog has to follow it.
- Each plain query in a block takes a round trip, also while its transaction holds a busy row.

## Gitea

Version 1.25.5 ran behind HAProxy with six writers, on three shared cores. Eight clients each created 25 issues, commented on one shared issue, and closed
half of their own. One run each:

| Issues | Quorate | PostgreSQL 18 |
|---|---|---|
| Without a label | All 496 requests stored | Not run |
| With one shared label | 53 of 475 failed, all with `40P01` | 38 of 492 failed, all with `40P01` |

Gitea locks the label and the repository in opposite orders when it creates and closes an issue.
