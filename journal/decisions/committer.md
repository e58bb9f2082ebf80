# A committer without the writer's lock

Status: adopted in part. A transaction without a conflict no longer waits for the lock. **The targets of 40,000 application
commits/s at 25 ms and 250 µs of CPU time are missed.** In [three alternating rounds](baseline.md#commit-8a930e8b), `8a930e8b`
held 20,000/s at a p99 of 22 to 26 ms, where release 0.3.0 fell behind. Its closed loop had 37,400 to 39,800/s at 522 to 575 µs, against
32,400 to 33,100/s at 489 to 500 µs. Freight had the same rate within the release's range, for 12% more CPU time. The two commits differ in much more than this change.

## Problem

One lock guards everything that a writer's threads share ([writer threads](writer-threads.md)). With one thread, the busiest
of six writers saturated at 180 µs per commit where 90 were available ([batch pacing](batch-pacing.md)). Further threads spent 45%
of their time waiting for the lock.

A temporary build counted acquisitions and holding time by call site, per commit: one writer with two SQL threads, 1 ms
between zones, and 60 to 100 clients, all on four busy cores. These are single runs, and sites that did not change
differ by up to 25% between them.

| Site | `application`, before step 1 | After | `services`, before | After |
|---|---|---|---|---|
| Reading a changed page | 1.7 times, 4.3 µs | 0.06, 0.1 µs | 11.8, 16.8 µs | 0.14, 0.2 µs |
| Releasing pins | 0.5, 0.8 µs | None | 0.4, 0.8 µs | None |
| Beginning, or renewing a snapshot | 1.0, 1.5 µs | 0.9, 1.3 µs | 4.3, 8.5 µs | 3.7, 7.3 µs |
| Waking from a wait | 1.3, 3.9 µs | 1.2, 3.4 µs | 3.0, 8.5 µs | 2.7, 6.9 µs |
| Checks at `COMMIT` | 0.7, 1.8 µs | 0.6, 1.6 µs | 1.0, 2.5 µs | 0.9, 1.8 µs |
| Submitting | 1.1, 5.3 µs | 0.9, 4.6 µs | 1.1, 9.1 µs | 0.9, 7.1 µs |
| The main loop's messages and batches | 2.4, 24.9 µs | 2.2, 22.8 µs | 5.8, 54.4 µs | 4.9, 42.7 µs |
| All | 9.0, 44 µs | 6.1, 35 µs | 28.6, 105 µs | 14.3, 70 µs |

The holding time of SQL threads was small. Their cost was the wait behind the main loop, 3.9 times per `application` commit.

## Options for submitting

| Option | Cost | Verdict |
|---|---|---|
| Wait for the lock | About 50 µs of polling per acquisition | The previous design |
| A ring per thread to the main loop, which alone owns the state | A wake-up per request on an idle loop. Every queued request can be overtaken. Turns, page loads, spills and locks each need messages, and a turn's chain needs one thread | Not built |
| **Leave the request to the lock's holder** (flat combining: Hendler, Incze, Shavit and Tzafrir, 2010) | None if the lock is free. Otherwise the request waits for one critical section, and its fiber sleeps until the commit anyway | Chosen. Rare paths keep the lock, and their code |

## Design

1. **Reads.** Superseded versions have a mutex of their own, a view searches its pending commits under the page's latch, and a pin
   is released under that latch. A read shows a just-committed version only once the commit is published.
2. **Begin and wake.** The pending commits (S8) are published with the snapshot, as a prefix of an append-only array. A view holds one
   reference instead of copying up to 256, and skips the commits that its snapshot has. `SyncPoints` has its own mutex, and only the
   first request for a round reaches `LogSync`. A `Waiter` is notified on its own thread, in one task per thread and critical section.
3. **Submit.** `Monitor::dispatch_task` runs a function under the lock at once, or queues it for the holder. It carries the
   validation, rebase (W13) and submission, requests for rounds, waits for an attempt, and the hints for maintenance.
4. **Copies per thread.** A thread copies a page that it has read eight times at one version, and validates the copy by a generation
   number. A read then writes no shared cache line.

[The model](../../model/writer_threads.pml) of steps 2 and 3 finds a violation when any of five orderings is removed. The simulator
delays a queued task at random, but cannot pause the holder. So only the model checks that a round's snapshot is published before
its completion.

## Results

An otherwise idle 32-core virtual machine with six writers, six storage nodes, the clients and `--zone-rtt-ms 1`; scale 20, 900 clients
in a closed loop, one-shot hot classes, runs of 3 to 6 s, `bench check` passing. **The builds did not alternate, the compiler profile
was stale, and equal runs differ by up to 15%,** mostly by whether a compaction falls into them.

| Work | SQL threads | Thousand commits/s | p99, ms | Server CPU, µs per commit |
|---|--:|---|---|---|
| `application`, first load of a cluster, steps 1 to 4 | 1 | 29.0 | 142 | 557 |
| | 2 | 32.2 | 108 | 597 |
| | 3 | 31.6 | 95 | 623 |
| | 4 | 31.4 | 98 | 629 |
| The same at `71260884`, first loads | 3 | 27.7; 31.7 | 185; 133 | 760; 684 |
| Its later loads | 3 | 34.1; 36.5 | 92; 85 | 613; 592 |
| Freight | 1 | 96.8; 96.2 | 28; 27 | 155; 156 |
| | 3 | 104.8; 102.7 | 29; 30 | 187; 192 |
| One counter | 1 | 34.5; 34.1 | 31; 32 | 97; 105 |
| | 3 | 33.1; 32.8 | 33; 34 | 202; 213 |
| `services`, first and later loads | 3 | 10.7; 13.6; 11.9 | 1,045; 1,106; 1,155 | 1,957; 1,468; 1,768 |
| `application` on a single writer | 8 | 26.6; 26.8 | 115; 112 | 406; 502 with I/O threads |
| `regional` on a single writer | 8 | 78.3 | 17 | 103 |

Three threads used to lose against one, and now gain up to 10% for 10 to 25% more CPU time; the counter loses 4% and takes twice the CPU time. They are the default on this machine, because `services`
needs them most: one thread saturates at 9,000 to 11,000 commits/s.

In an open loop with three threads, 20,000 commits/s had a median of 9 ms and a p99 of 27 ms. At 25,000/s the five quieter regions had a p99
of 40 to 70 ms. The busiest hardly reduced the backlog of 350 to 500 ms that the first second of each run left, and at 30,000/s it fell behind. The simulator, which charges no CPU time, has 5.8 and 13 ms at 40,000/s. So the
protocol and the hot rows fit the target, and the rest is queueing for threads that are 70 to 85% busy. The tail is in no single class:
at 20,000/s its p99 is 26 ms for `scan` and `book`, 35 for `hub_transfer` and 14 for the reads.

### Each change by itself

| Change | Measured |
|---|---|
| Steps 2 and 3 | Blocking acquisitions by SQL threads fell from 3.9 to 0.7 per `application` commit, on shared cores. 15% of the commits were rebased, and 2% restarted |
| Step 4 | Page lookups were 6.1 to 6.3% of a SQL thread's samples without copies, and 5.7 to 5.8% with them. That is within the noise of those shared cores; it was not measured alone on idle ones |
| Waiting for a pending commit without the lock | It had been the most frequent site on a single writer, at 0.3 per commit. It is no longer among the first ten |
| One acquisition, not one per tree, for the placement of a retry; none for its `BEGIN` | Those sites were 0.9 per commit, and a quarter of a core of polling on the busiest writer. A third as many acquisitions remain there, with four fifths of the polling. The rate did not change |

## Extra threads for a small pool

The default thread count assumes that every writer of the host is busy, so eight clients on one of six writers had three threads where PostgreSQL has eight
processes. A default above 1 now adds threads, up to 8 in all, that serve two connections each. A large pool stays on the regular threads, because more of them
[have not been seen to help it](#where-the-busiest-writer-waits). The application mix was not timed with the extra threads. An idle thread takes 18 MB, which is 93 MB for each of six writers on 32 cores.

The cases of `benchmarks/interfaces.py`, in operations per second, in three alternating runs. The clusters started with the defaults for 32 cores. They, PostgreSQL 15 and
the clients were then confined to **seven cores** of a busy machine, so the cases that write are within the noise.

| Case | Three threads | With five extra threads | PostgreSQL | Ratio of medians, before; after |
|---|---|---|---|---|
| sysbench point_select | 93,284; 83,963; 81,766 | 257,400; 260,078; 257,732 | 210,084; 200,602; 183,824 | 0.42; 1.28 |
| sysbench read_only | 3,442; 3,125; 2,929 | 4,794; 4,373; 4,737 | 7,553; 7,918; 7,369 | 0.41; 0.63 |
| sysbench read_write | 1,107; 1,447; 1,427 | 1,100; 1,679; 1,741 | 1,698; 1,475; 1,832 | 0.84; 0.99 |
| sysbench write_only | 2,787; 897; 1,729 | 3,344; 1,828; 2,661 | 1,837; 2,142; 1,321 | 0.94; 1.45 |
| sysbench update_index | 2,333; 3,796; 3,357 | 2,481; 2,503; 3,579 | 1,756; 3,662; 3,079 | 1.09; 0.81 |
| sysbench insert | 4,243; 4,043; 2,856 | 3,641; 3,779; 3,733 | 3,886; 3,120; 3,424 | 1.18; 1.09 |
| sysbench point_select, six writers | 144,963; 195,631; 161,421 | 136,955; 194,742; 136,861 | 191,939; 153,100; 144,161 | 1.05; 0.89 |
| sysbench read_only, six writers | 3,743; 3,649; 3,863 | 3,867; 3,875; 3,992 | 5,493; 4,609; 4,258 | 0.81; 0.84 |
| pgbench select-only | 20,381; 42,525; 44,025 | 18,199; 36,230; 43,314 | 19,359; 23,236; 23,698 | 1.83; 1.56 |
| pgbench simple-update | 1,669; 2,024; 2,056 | 1,499; 1,931; 2,443 | 1,321; 1,726; 2,295 | 1.17; 1.12 |
| pgbench tpcb-like | 1,401; 1,356; 1,582 | 1,403; 1,359; 1,573 | 1,608; 1,434; 1,694 | 0.87; 0.87 |

The runs on six writers have two connections on each, so they use no extra thread and show the noise. A writer whose default is one thread gets none, because
a second one would bring the cost of the lock and the latches.

## Where the busiest writer waits

A temporary build timed each phase of a commit on 32 cores, in single runs of 3 s with 30,000 commits/s offered. In the first series, at scale 20, the host took 1 to 9
cores, and 20,000 to 29,000/s committed. In the second, at scale 15, it took at most 1.3, and 24,500 to 29,500/s committed. Shares are in percent of a core.

| Host | Thread | Running | Runnable without a core | Holding the lock | Waiting for it |
|---|---|--:|--:|--:|--:|
| Disturbed | The main loop | 56 to 65 | 22 to 33 | 33 to 37 | 16 to 24 |
| | Three SQL threads together | 165 | 48 | 16 to 17 | 41 to 45 |
| | Five or six | 170 to 200 | 120 to 175 | 18 to 20 | 72 to 83 |
| Quiet, with the longer spin below | The main loop | 64 to 71 | 17 to 23 | 31 to 34 | 9 to 12 |
| | Three SQL threads together | 220 to 250 | 31 to 57 | 17 to 19 | 27 to 32 |

**All four threads of the busiest writer are running or runnable about 90% of the time, while 6 to 10 cores are idle.** The lock is held only half of the time.
On the quiet host, a `sync_logs` wait takes 5 to 6 ms, a vote round 3 to 4 and a log round 4 to 5, of which the WAL write is 1. On the disturbed one, the last two take twice as long.
Further SQL threads only waited longer there. **They were not measured on the quiet host,** where they are the first thing to try.

The tail feeds itself. At 24,000/s, the runs in which 2% of the transactions were retried had a p99 of 33 to 35 ms, and those with over 5% had 200 to 740 ms, nearly all on the busiest writer.
Most of the latter followed a restart, and still had cache misses.

### Variants that were not kept

Closed loop on the quiet host, in four runs of 3 s on one database. A row includes the changes of the one above.

| Variant | Thousand commits/s | Busiest writer: batches a second | Its waits for the lock, main loop + SQL threads | Storage loops, cores |
|---|---|---|---|---|
| Default | 35.1; 34.4; 35.5; 36.5 | 730 to 830 | 17 to 22 + 34 to 54 | 3.7 to 4.0 |
| A waiter spins for 100 µs, not 10, before it yields; a saturated SQL thread does not delay the batch | 35.2; 33.9; 31.9; 36.4 | 720 to 850 | 11 to 12 + 29 to 37 | 3.6 to 4.0 |
| Always loaded, and no request is urgent | 35.6; 31.4; 31.4; 35.5 | 370 to 460 | 11 to 12 + 28 to 41 | 3.3 to 3.8 |

- **Half as many batches saved about 5% of the storage loops, and no latency.** So frames are not what limits this rate.
- The longer spin also shortens the waits by itself, as pairs on both 32 and 7 cores showed, but no rate followed.
- The second and fourth runs had all nodes in one session. The kernel's autogroup scheduling gives each session an equal weight, and was suspected of stacking a writer's threads. Nothing changed.
- On the disturbed host, forcing I/O threads on or off, WAL writes without their interval, and twice as many client threads were all within the noise or worse.
- The machines use BBR. Its pacing rate on node links was above 200 Gbit/s, so it delays no frame.

## Roofline

Microseconds per `application` commit with three threads, in the later loads at 33,000 to 36,000 commits/s.

| Part | Now | With one writer | Floor | The floor assumes |
|---|--:|--:|--:|---|
| SQL threads | 285 | 276 | 120 | 3.5 requests at 10 µs of system calls, and 85 µs of execution. Now 30% is in the kernel, 13% in searches, and up to a quarter polls for the lock |
| Commit loops and their I/O threads | 130 | 32 | 35 | 1,000 batches a second each, and 2 µs per foreign commit and writer. Now 42% is in the kernel, and 9% applies foreign redo |
| Storage loops | 115 | 55 | 40 | See [batch pacing](batch-pacing.md#roofline) |
| WAL, page reads, checkpoints | 55 | 22 | 27 | |
| Compaction | 0 to 115 | | 20 | |
| The load generator | 80 | 85 | | |

Two limits remain, and the runs do not separate them.

- **The machine.** No variant used more than about 23 cores, which is 35,000 commits/s at 670 µs. The profile of the SQL threads is flat: apart from `send`
  and `epoll_wait`, no function exceeds 5%.
- **The busiest writer** keeps up with about 7,000 commits/s in an open loop, of the 11,000 that the target needs, with three threads or four. Its lock is held
  65% of the time, of which 45 points are the main loop's. That loop polls for it 20% of the time, and the SQL threads for half a core.

A single writer is limited by its lock: eight threads poll for it for 1.6 cores or more, mostly after conflicts between interactive transactions.

## Wrong guesses and failures

- **Removing the waits was expected to make threads scale.** It gained 10%. With six writers, each commit loop takes
  0.56 cores plus 17 µs per own commit, and stays near 70% for every mix, because its batches shrink as long as it has time.
- **Threads waited 200 to 290 µs per commit for a core while a quarter of the cores were idle,** so the scheduler was suspected. Slices of 100 µs for the
  loops, `SCHED_BATCH` for SQL threads, a core for each loop and a core for each thread all gave 28,800 to 33,000 commits/s, like the default. Separate cores for
  each process gave 33,800 and 35,600.
- **Blocking after 30 µs of polling** gave 29,900 commits/s against 31,000.
- **Coarser pacing** was inconclusive. With every writer counted as loaded, urgent batches 1 ms apart and threads that wake at most every 300 to 500 µs,
  a commit took 516 to 636 µs without compaction, against 551 to 654. A second series, with each part by itself and in an open loop too, showed no gain.

## The missed targets

Microseconds per `application` commit with three threads. *Measured* is the first closed loop of the [timed runs](#variants-that-were-not-kept), at 35,100 commits/s. The parts are
from a `cpu-clock` profile on seven saturated cores at 4,300 commits/s, without the compiler profile. Its batches were smaller, so it gives shares for the loops.

| Threads | Measured | Floor | Parts |
|---|--:|--:|---|
| SQL | 276 | 120 | Of 305 in the profile: `send` and `recv` 52, `epoll_wait` and the loop 42, one-shot transactions 67, interactive statements 65, their placement and commit 45 |
| Writers' main loops and I/O threads | 134 | 35 | Sockets and `epoll_wait` 40%, other writers' entries 10%, closing batches 5%, applying own entries 4%, decoding 3% |
| Storage loops | 114 | 40 | Sockets and `epoll_wait` 40%, votes and applying 15%, appends and `sync_logs` 8%, decoding 4% |
| WAL | 20 | 12 | |
| Page reads, checkpoints, compaction | 60 | 35 | Up to 125 in runs with a compaction |
| Total | 604 | 240 | |

No function outside the kernel has more than 4% of a thread, so **250 µs needs fewer messages and fewer passes over the trees, not faster functions.**

| Target | Measured limit | Next design |
|---|---|---|
| 40,000 commits/s at 25 ms, then 60,000 | 20,000/s; 24,000/s had 33 ms at best. The busiest writer's threads are saturated | SQL threads in proportion to a writer's connections. Then a main loop that never waits for the lock. One thread owns the pipeline, and a turn's chain executes on one SQL thread without the lock. Another thread applies foreign redo under the page latches, and reports only W7 and the new snapshot |
| 250 µs per commit | 520 to 575 µs | Keep the leaves that an interactive transaction has read for its placement, which now searches for them again. Send a writer only the ids of pages that it has not cached. Have one replica of each zone forward a batch and collect its replies, which takes a writer from six frames each way to three |
| 30 ms at 40,000/s with degraded nodes or after a kill | Not measured, because a healthy cluster misses that rate | The first row |
| 1.2 attempts per commit with 2,000 clients, zones 3 ms apart | Not measured again. With 400 clients and 1 ms, 0.055 attempts per commit were aborted, and 0.006 by a cascade | Measure it before any change |
| Freight at 160,000/s | 108,000/s. At 76,000/s on a disturbed host, the main loops were 65 to 70% busy and held the lock 24% of the time, and 12 cores were idle. A commit is mostly its log round, with a WAL write of 1.3 to 1.6 ms on the one disk of six nodes | 900 clients need a mean of 5.6 ms for that rate. Append the entry with the votes for attempts on pages that no other writer has used recently, which needs a new safety rule and its model |
| No case of `interfaces.py` below PostgreSQL | sysbench read_only 0.63 and pgbench tpcb-like 0.87. In read_only, 55% of a SQL thread is sockets and sleeping, and 23% operators | Poll briefly before sleeping while a thread has one connection. Start [extra threads](#extra-threads-for-a-small-pool) on demand, so that a writer with one thread can have them too |
| 80% of linear on 16 writers | See [separate machines](../../docs/separate-machines.md) | The ids of the second row, because each writer now receives all redo |

**One way to write** was not built. One-shot transactions would write to `RowBuffer`, and `Rebaser` would be a repeated placement. It saves no time: a
placement is 13% of a SQL thread, of which the second search is 1.5 points, and one-shot transactions would have to pay it too.
