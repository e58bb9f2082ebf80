# The tail of `services`, and the order of turns

Status: in use. Rules 1, 4, 6, 8, 9 and 16 of [Contention](../../docs/protocol.md#contention) describe it.

## Problem

`services` seemed to collapse at 8,000/s, with a p99 of 1.5 s. A throw-away build logged every step of every transaction, in
`quorate_simulated_bench` and on 32 idle cores with zones 1 ms apart.

**The collapse was the backlog of a cold start.** For three seconds a new database committed 2,000 to 7,000/s, and then drained that
backlog at 10,000/s. The simulator showed gaps of 60 to 100 ms without a commit on any writer. A writer speculated on a turn notice whose
attempt had already aborted, because a replica sent no new notice to a displaced claim, or for the same version by another attempt. The
speculation waited for its timeout, and all chains of all writers waited behind it.

**In the steady state, the slowest 1% are the losers on hot rows.** At 5,000/s, 90% of them had one `40001` or more. Their time went to
the first attempt, a vote round and a claim round to learn of the loss, the two `sync_logs` rounds of the retry, its claim, and its commit. A
quarter lost again despite their reservation. Each connection's first use of a sequence added 5 to 12 ms inside its turn.

## Changes

The figures are from the simulator, with one seed. It charges nothing for CPU. Differences below 1 ms are not resolved.

| Change | Load | Before | After |
|---|---|---|---|
| Replicas revoke a displaced notice, repeat one whose attempt has changed, and report the abort of all redo that they announced. Includes the holder's seniority | `services` from a cold start at 16,000/s: p99 of the first and second second, ms | 643; 610 | 195; 28 |
| A reservation lasts through the vote round | Slowest 1% of `services`: share with a second loss | 32% | 23% |
| Priority by the time of the request, and one-shot transactions share the end of their writer's turn | The same | 23% | 10% |
| | Application mix, closed loop, commits/s | 13,450 | 23,000; 19,800 with the first row |
| | The same on 32 cores, single runs | 9,650 | 13,550 |
| A contended sequence reservation takes a large range | `services`, third second: reservations that queue, per commit | 3.9% | 1.0 to 1.4% |
| A doomed transaction fails at its next statement (now only at a write or lock) | TPC-C, 10 clients per warehouse: statements per commit | 44 | 35 |
| Opening statements wait for an announced version | `services` at 16,000/s, 300 clients, fifth second: `40001`; p99 ms | 2.98%; 21.4 | 2.31%; 20.7 |
| A retry claims during its round, and tries its other pages without queueing | The same: p99 ms | 20.7 | 19.5 |
| A commit fails on an announced vote | The same: p99 and p99.9 ms; aborted attempts per commit | 19.5; 27.0; 0.118 | 19.1; 25.2; 0.109 |

A loser also no longer waits for the commit of a rival that has won its votes, which took 3 ms in a third of the slowest transactions. That was not measured apart.

Announcements cost 0.7 messages per commit, of about 45. Tracking a page for 5 s instead of 2 s cost 0.8.
Asking the replicas before each statement on a hot row would need no subscription, but would add a round trip to the transactions that have no rival.

## On 32 cores

`af94fa19` alternated three times with the same commit without these changes. Zones were 1 ms apart, writers had three SQL threads, and each mix had a new database.
The virtual CPUs waited for the host for 3, 56 and 2 s without the changes, and for 4, 13 and 27 s with them. The data check passed, but was not run for TPC-C.

| Load | Without | With |
|---|---|---|
| `services`, scale 20, 8,000/s from a cold start: commits in the first three seconds | 9,109; 15,112; 16,258 | 23,174; 21,556; 22,933 |
| Seconds 6 to 9: p99 ms | 2,474; 1,901; 408 | 25; 29; 48 |
| The same: `40001`, % | 8.5; 7.7; 3.5 | 1.5; 1.8; 2.7 |
| Then a closed loop of 900, 3 s: commits/s | 12,474; 10,199; 13,789 | 14,680; 13,598; 13,414 |
| Application mix, scale 5, closed loop, 3 s: commits/s | 11,030; 9,355; 10,937 | 13,320; 13,816; 12,905 |
| The same: p99 ms | 1,737; 1,860; 1,712 | 1,737; 1,630; 1,745 |
| `hot-rows` at 2,000/s, 3 s: p99 ms | 48; 47; 36 | 31; 47; 40 |
| TPC-C, 6 warehouses, 180 clients, 3 s: new orders/s | 1,039; 734; 977 | 1,022; 944; 1,010 |
| The same: p50 and p99 ms | 103, 179; 126, 289; 110, 183 | 49, 221; 55, 225; 49, 209 |

A cold start still commits only 3,000 to 6,600/s for two seconds, against a third of a second in the simulator. The first second of new connections
on a used database is slow too, which [has another cause](new-connections.md). With 30 clients each, the warehouse rows limit TPC-C, and its p99 rose by a fifth.
The saved statements can only help where CPU time is the limit, as with 32 warehouses. That was not measured.

## What was not kept

| Option | Result |
|---|---|
| Wait for up to two or three missing versions | 3.5% `40001` against 3.3%: the waiters start together, and all but one lose |
| Divide the leaves of a tree from one lost vote per 64 commits, not 16 | 0.084 aborted attempts per commit against 0.110, and a p99 of 17.4 against 18.1 ms, in the fourth second. Its cost in leaves over a long run was not measured |
| A block of sequence values per writer | Rejected here, because a connection that has reserved later values cannot use the block. [Adopted later](new-connections.md): most have reserved nothing yet |

## The index on (status, time)

`--with more-indexes` adds one, and 35% of the transactions insert at the same point in it. At 8,000/s its leaves are split 0.4 times per
commit, which only moves that point, and placements restart on the new leaves. Each cell has the p99 of the first three seconds, in ms.

| Variant | p99 |
|---|---|
| As it is | 676; 664; 59 |
| No split inside a run of entries with a long common prefix | 619; 934 |
| A wide transaction that has a turn does not queue for other contended pages | 758; 946 |
| That, and it queues only for its busiest page | 647; 569 |
| That, and it forgets the pages of earlier losses | 733; 700 |
| The second and fourth rows together | 524; 598; 287 |
| `WITH (shard_by_writer = on)` | 356; 21; 20 |

Only sharding helps, so the manual recommends it. It is not the default, because the type of the first column does not tell a status from a parent.
The next design to try keeps rare prefixes in one shared range, and moves a prefix to its writer's range when that inserts it often. Reads must then
avoid validating the boundary leaves of 32 ranges.

## Limits

- **A turn still includes both commit rounds.** The busiest hub of the application mix commits 150 interactive transfers per second on 32 cores: 1.8 ms of
  statements, and 4.5 ms of commit. In a closed loop nearly all clients wait for it, so the p99 stays above 1 s. The next design lets a
  blind update return its row count from its own writer's undecided version, and gives a writer's waiting retries consecutive turns. It changes W6 and S8, and so needs a model.
- **The holder's statements have no precedence in its writer.** In the closed loop of `services` they took 12 ms with one SQL thread per writer, and 7.5 ms with three.
- **Under `REPEATABLE READ`,** a row that the second statement locks gets no wait for an announced version.
