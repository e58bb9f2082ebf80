# LISTEN, NOTIFY and LOCK TABLE

Status: in use.

## Problem

Job queues and migration tools stopped at these statements. A notification must commit exactly if its transaction does, and reach
every writer. Neither feature may cost anything in a transaction that does not use it.

## Notifications

| Option | Verdict |
|---|---|
| A payload in the log entry, delivered when a writer applies it | Not built. It has the lowest latency, but changes the log format and the applier, needs an entry for an attempt without pages, and loses notifications whenever a writer skips a part of the log |
| Rows under a sequence number | Not built. Numbers commit out of order, so a reader needs a watermark, which one commit with an unknown outcome holds back indefinitely |
| Rows in leased lanes, as in `OutcomeLog` | Chosen. One transaction at a time writes a lane, so its batches are in commit order. A lane with an unknown outcome is abandoned |

Batches are derived entries, which conflict by key, in one tree for each writer slot. Lane ids are random, so the batches that a
restore or a dead writer leaves cannot hide new ones. Each thread with listeners reads the end of every lane from the page cache every 5 ms.
The first version failed a migration beside any other sender, because private leaves conflict by leaf. Such transactions now have a second tree.

A writer notes its lanes' ends, waits 30 s and erases the batches before them. That needs no wall clock, and no list of listeners.
A reader that has not polled for 20 s closes its listeners. The batches of a dead writer stay until its slot next sends a notification.

## Table locks

A write takes no lock, and must not wait for an open transaction. So `LOCK TABLE` has two parts: a named lock that orders the `LOCK`
statements, and a validated or exclusive read of the table that fails the holder after a concurrent write.

| Option | Verdict |
|---|---|
| Every write validates a guard of its table | Rejected: every transaction would pay for it |
| A freeze of the table, as for `TRUNCATE` | Not built. It takes constant time for any size, but two barriers across all writers for each lock |
| Reading the table | Chosen. Tools lock small tables of their own. A table above 2 GiB cannot be locked |

At first that was all, and an independent tester found that a write which commits after the holder kept its earlier reads: 12 of 506 closed
periods had a wrong count. The holder's commit now writes every leaf and marks the tree as a schema change does (C1). Marking alone would not suffice
for `SHARE`, because another writer could win a vote before it has applied the mark.

Among the five strongest modes of PostgreSQL, only two `SHARE` locks are compatible, so one shared or exclusive request reproduces them.

## Test

`NotificationTest`, `SessionLocksTest`, `tests/clients/test_notifications.py`, and the programs of `tests/simulation/sql/session_programs.cc`.
