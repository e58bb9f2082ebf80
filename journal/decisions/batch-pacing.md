# Pacing a loaded writer's batches

Status: adopted. It saves CPU time, but the busiest writer's event loop still limits the commit rate.

## Problem

With zones 1 ms apart, an application commit took 500 to 600 µs of server CPU, against a target of 250. A profile
on 12 cores had fitted 2,000 µs per log entry and two commits per entry, so frames were expected to be three
quarters of the cost. **That was wrong for 32 cores:** at 29,000 commits/s an entry already held five commits.

## Method

An otherwise idle 32-core machine with six writers, six storage nodes, synced writes and `--zone-rtt-ms 1`. The application
mix ran at scale 20 with one-shot hot classes and 360 clients in a closed loop, for 3 s after a 1 s warm-up. A temporary
build had a switch for each change, and the variants followed each other on one cluster, in a fixed order. CPU
times are those of `/proc/PID/task/*/schedstat`, as in `benchmarks/commit_cost.py`. A compaction adds up to 150 µs per commit to the run
that it falls into, so the tables list threads and no totals. Differences under 5% are not resolved.

## Counts

Frames with the interval at a quarter of the round trip, in one run. A frame counts in the first row that fits, and the
number of entries is inferred from the stream.

| Sender | Frame with | Per commit | Per entry |
|---|---|--:|--:|
| Writer | Votes, mostly with an entry, a notice, claims or a `sync_logs` request | 1.4 | 7 |
| | The stream to other writers | 1.0 | 5 |
| | Only a commit notice | 0.15 | 0.7 |
| | Only a watch, a page request or a log fetch | 0.2 | 1 |
| | Rarer combinations | 0.6 | 3 |
| Storage | Vote replies, mostly with a `sync_logs` reply | 1.5 | 7.5 |
| | A log status | 0.85 | 4.3 |
| | Only a turn, a `sync_logs` reply, entries or a page | 0.3 | 1.6 |
| | Rarer combinations | 0.3 | 1.5 |

Half of the batches were closed by an urgent request. Threads were scheduled 4.5 times per commit: 1.2 for the storage
nodes' I/O threads, 1.1 for their WAL threads, 0.8 for their loops, 0.9 for the writers' I/O threads, and only 0.16 for
the writers' loops, which hardly slept.

## Roofline

Microseconds per commit. "Now" is the build with switches, with the kept changes on. The floors are estimates.
A batched `recv` and `send` on loopback take 7 µs together, and a synced write takes 70 to 100 µs of CPU.

| Part | Before | Now | Floor | The floor assumes |
|---|--:|--:|--:|---|
| Writers' loops | 190 | 180 | 85 | No repeated search, and overlapping cache misses |
| Writers' I/O threads | 145 | 125 | 32 | 3.5 client requests, and 11 frames in each of 4,000 batches a second at 40,000 commits/s |
| Storage loops and I/O threads | 145 to 200 | 118 | 40 | 12 frames per batch, and 5 µs per commit and replica |
| WAL threads | 32 | 22 | 12 | 1,000 writes a second on each node |
| Page reads, scrub, checkpoints | 23 | 23 | 15 | |
| Total without compaction | 535 to 590 | 470 | 185 | |

**Frames cannot reach 250 µs or 40,000 commits/s.** At that rate the busiest region sends 11,000 commits/s to one loop, which
then has 90 µs for each. In a profile of two writers, 59% of a loop was SQL execution and placement, and 18% was messages, with
the application of entries included. Two or three SQL threads gave 33,400 and 24,300 commits/s with 900 clients (the latter on a
disturbed host), for 1.3 and 1.9 times the writers' CPU time. The next design to try is to execute without the writer's lock.

## Each change by itself

Two or three runs each. A row is compared with the bold row above it.

| Change | Thousand commits/s | Frames per commit, writers + storage | Writers' loops + I/O, µs | Storage loops + WAL, µs |
|---|---|---|---|---|
| **A quarter of the round trip** | 28.5; 29.4; 28.6 | 3.3 + 3.0 | 192 + 147 | 130 + 33, and 71 on I/O threads in one run |
| **The previous votes close the batch** | 30.3; 30.4; 28.5 | 2.2 + 2.1 | 178 + 126 | 129 + 32 |
| An interval of two round trips | 28.5; 28.8; 29.0 | 1.7 + 1.7 | 178 + 123 | 115 + 35 |
| Urgent batches wait half a round trip | 29.2; 29.1; 29.7 | 2.1 + 2.1 | 183 + 128 | 130 + 33 |
| A log status waits 1 ms for the next vote reply | 28.7; 28.4; 28.6 | 2.1 + 1.5 | 182 + 125 | 126 + 36 |
| Writers wake at most every 200 µs | 28.5; 29.5; 28.7 | 2.0 + 1.9 | 176 + 121 | 124 + 35 |
| Storage nodes wake at most every 250 µs | 27.8; 29.8; 28.5 | 2.1 + 1.8 | 183 + 123 | 113 + 31 |
| Two I/O threads on each busy node | 25.9; 27.0; 27.4 | 2.1 + 2.0 | 200 + 167 | 143 + 39 |
| **The second row, in a later session** | 29.1; 28.3 | 2.2 + 2.1 | 186 + 130 | 131 + 32 |
| At least 1 ms between WAL writes (kept) | 29.8; 30.3 | 2.2 + 2.0 | 179 + 125 | 118 + 22 |
| Abort notices and a turn's commit notice wait for the batch | 29.7; 29.4 | 2.0 + 2.0 | 182 + 125 | 123 + 31 |
| A log fetch waits 3 ms longer for the stream | 30.1; 29.2 | 2.2 + 2.1 | 183 + 127 | 128 + 33 |
| I/O threads poll every 200 µs, not 50 | 29.7; 29.8 | 2.1 + 2.0 | 182 + 122 | 125 + 34 |
| A request budget of 500 µs, not 150 | 27.4; 28.7 | 2.0 + 1.9 | 187 + 125 | 127 + 34 |

- **The arrival of votes closes the batch,** so their entry never waits for a timer that has just fired. An urgent message takes the rest of the batch along.
- **Load was first defined by the commit rate alone.** That took 32 freight clients on one writer from 7,919 to 6,656 commits/s, and one
  busy row from 32,700 to 31,900, although the loops had spare time. A writer now also has to lack CPU time.
- **Only a loaded writer's entries wait for a WAL write,** and none that a rival waits for. Delaying all of them took freight from 103,800 to 100,200/s.
- **Delayed notices** cost a busy row another 2%, so they were dropped.
- **Merged replies** removed a quarter of the storage nodes' frames, but no CPU time, and added 0.7 ms to the median.
- **Storage nodes kept an I/O thread** once they had started it, because the split work exceeded the threshold that the undivided work
  had only touched. They now start it at saturation. With paced batches, that showed no gain of its own.
- **Every applied entry closed an empty batch,** which delayed the next real one. Without those, one client committed 299/s instead of 290, in one run each.

## Before and after

Commits `d466ef7` and `cf5ae64` alternated for three rounds, with the [method of the benchmarks](baseline.md#commit-8a930e8b) and
each commit's own load generator. **They differ in much more than pacing,** so no gain here is that of pacing alone. Cells are ranges over the
three runs, and every invariant check passed.

| Work | Commits/s before | After | Median | p99 ms before | After | Server CPU µs/commit before | After |
|---|---|---|--:|---|---|---|---|
| `services`, offered 4,000/s | 4,315 to 4,687 | 3,985 to 3,990 | | 1,057 to 2,343 | 25 to 27 | 2,771 to 2,883 | 3,027 to 3,177 |
| Offered 6,000/s | 5,983 to 6,174 | 5,983 to 5,986 | | 28 to 1,155 | 31 to 36 | 2,299 to 2,332 | 2,254 to 2,294 |
| Offered 8,000/s | 8,079 to 8,800 | 8,639 to 9,032 | | 618 to 2,212 | 1,532 to 1,786 | 1,708 to 1,822 | 1,704 to 1,758 |
| Closed loop | 8,440 to 9,354 | 9,137 to 10,825 | +15% | 1,638 to 1,794 | 1,204 to 1,335 | 1,669 to 1,816 | 1,370 to 1,654 |
| Application, one-shot hot classes | 31,257 to 33,825 | 32,431 to 34,606 | +4.6% | 112 to 132 | 116 to 130 | 523 to 565 | 474 to 505 |
| Application, interactive hot classes | 7,790 to 8,572 | 10,633 to 11,227 | +33% | 2,769 to 2,949 | 1,876 to 2,032 | 1,350 to 1,511 | 1,213 to 1,336 |
| Freight | 95,511 to 106,993 | 93,819 to 102,424 | -1.1% | 27 to 29 | 26 to 29 | 159 to 180 | 145 to 157 |
| One counter | 33,518 to 36,892 | 32,573 to 36,126 | -4.5% | 30 to 34 | 30 to 34 | 94 to 109 | 97 to 114 |

- A rate above the offered one includes a backlog from the warm-up.
- **The first row measures a cold start:** it is the first load on a new database. After runs at 1,000 and 2,000/s, `a820ae6` already had a p99 of 22 to 25 ms.
- In the closed loop of `services`, the share of transactions with `40001` rose from at most 7.9% to at least 8.9%, mostly on `customers`.
- The virtual CPUs waited for the host for 10, 64 and 8 s before, and for 22, 39 and 40 s after.
- TPC-C and `hot-rows` came last and have no result: the timeout of 185 s per round was too short, and expired during TPC-C on both commits.

## io_uring

Not adopted. A microbenchmark on a busy machine, in three alternating runs:

| µs | System calls | io_uring |
|---|---|---|
| CPU of an echo server per request, in batches of 24 to 32 | 7.6; 7.8; 6.5 | 7.1; 6.7; 6.3 |
| A synced 4 KiB write through a thread or the ring: elapsed | 185; 203; 246 | 139; 164; 153 |
| Its CPU on the submitting thread | 16; 20; 27 | 24; 41; 29 |
| Its CPU in the process | 72; 76; 100 | 24; 41; 29 |

Sockets would save about 5 µs per commit. The write's flush probably moves to a kernel worker, whose time was not measured, so
the saving is at most 12 µs per commit. Its 40 to 90 µs of latency would matter only without a delay between zones.

## A page miss

The earlier figure of 280 µs included the scrub, which runs on the same threads. With writer caches of 3 MiB, 466 and 2,623
reads a second took 159 and 366 ms of those threads per second, in one run each on a busy machine. That is 96 µs per read, and 2% of a core on each node for the
scrub. The files were in the kernel's page cache. Nothing was changed.

The higher threshold for the I/O thread of a storage node was removed again. It gained nothing by itself, and on a busy machine
a saturated loop never reached it.
