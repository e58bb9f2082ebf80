# One writer on many threads

## Problem

A writer committed about 30,000/s on any machine, because one event loop did everything but the socket
calls. The goal was 100,000/s for the regional mix, and 70% of linear from 1 to 4 threads. The first version reached
about 80,000/s and 58%, and the [second](#less-work-under-the-lock) 90,000 to 100,000/s and 63%.

That loop's profile under regional, at `3563e5c`:

| Work | Share |
|---|---|
| Tree searches and page edits | 28% |
| The rest of SQL execution | 15% |
| Submitting and waiting, including a cold stack | 8% |
| Votes, log entries and applying them | 12% |
| Protocol, sessions, fibers, the loop itself | 37% |

## Options

Ceilings are estimates from that profile. Only the last design was built.

| Design | Serial work | Ceiling |
|---|---|---|
| Threads buffer rows at a snapshot, and the loop places them | The searches and edits again, submitting, votes: 48% | 2 times |
| Threads edit committed pages only, and a conflict is executed again on the loop | 20%, plus every transaction that shares a page with one of hundreds in flight | Depends on skew |
| Threads edit the newest pages, undecided ones too, and submit under one lock | 20% | 5 times |

Passing each start and submission to the loop as a message would keep the shared state in one core's
cache, and no thread would wait. It would also split `Runner` into two halves, cost every read two
wake-ups, and let more commits overtake an execution. The lock needed a few lines in `txn/`.

## Design

- **One lock** (`Monitor`) guards all that was written for one loop. A fiber releases it while it is
  suspended, so the old rule, that nothing else runs between two suspensions, still holds inside it.
  Clang's analysis cannot follow a lock across a suspension, so `Writer`'s getters check it at run time,
  in every test. The plain mutexes are annotated.
- **A page is read without the lock**, under the latch of one of 128 shards.
- **A view is validated per page**, as in TL2 (Dice, Shalev and Shavit, 2006). A read succeeds if the
  version is older than the view and no attempt has aborted since. The former writer-wide change counter
  remains for cache misses and yields.
- **An overtaken execution is repeated under the lock**, so chains on hot pages stay. That happened to
  0.8% of regional's commits with six threads.
- **Each thread has its own catalogs and plans**, so `Value` keeps its non-atomic reference count. Only
  `WriterState` is shared.

## Results

An idle 32-core machine, with the six storage nodes and the clients on it. `benchmarks/commit_cost.py`,
scale 5, regional, 1,200 clients, three alternating rounds of 4 s, `check` passing. CPU time includes
polling for the lock.

| Writers and threads | Commits/s | p99, ms | Writers' CPU, µs per commit |
|---|---|---|---|
| One writer, 1 thread | 30,884; 32,502; 32,008 | 53; 57; 49 | 60 |
| One writer, 4 threads | 73,678; 71,432; 75,761 | 23.4; 23.9; 23.6 | 82 |
| One writer, 6 threads | 82,682; 79,644; 78,399 | 23.6; 21.5; 23.2 | 102 |
| Six writers, 1 thread each | 146,985; 140,374; 136,055 | 12.8; 15.4; 14.0 | 69 |

So **more processes are better where the traffic can be partitioned**. Threads serve traffic that cannot,
and share one cache.

Single runs:

| Work | 1 thread | Several threads |
|---|---|---|
| The application mix with replay, 300 clients | 9,216/s | 16,976/s with 4; 15,662/s with 6 |
| One hot row, 300 clients | 57,236/s | 70,582/s with 6 |
| One hot row, 8 clients | 6,277/s | 5,371/s with 6 |
| Freight on six writers of this machine | 117,736/s at 83 µs | 116,352/s at 117 µs with 2 each |
| p50 and p99 at 15,000/s beside four long joins | 3.7 and 6.8 ms | 2.6 and 7.2 ms with 6 |

## Each change by itself

Single runs of 3 or 4 s. The machine's speed varied by 25% between sessions, so compare only within a row.

| Change | Without | With |
|---|---|---|
| Atomic reference counts, latches and the lock, with 1 thread | 32.0 µs of the loop | 32.8 µs |
| A batch stays open for 1 ms while a SQL thread has a backlog | 49 µs of the storage loops, 18 of the commit loop | 26 and 12 µs, at the same rate |
| A waiter polls for 1 ms, not 30 µs, before it blocks; 4 threads | 54,477/s | 62,887/s |
| It calls `sched_yield` while it polls, so that it takes no core from a runnable thread; 4 and 8 threads | 62,887/s; 77,002/s | 59,942/s; 77,726/s |
| An I/O thread for each of 4 SQL threads | 59,942/s | 72,596/s |
| The only connection stays on the commit loop | One client commits 0.84 times as fast as with 1 thread | 1.03 times |
| The reply to a commit does not take the lock | 4 threads: 1.32 times 1 thread | 1.79 times, but in a session where 1 thread was slower |
| A Bloom filter per pending commit, and loading a placement's leaves without the lock; application mix, 4 threads | 12,534/s | 16,976/s, together with the I/O threads |

## Wrong guesses and failures

- **The serial share was expected to stay at 20%, or 6 µs.** It is about 10 µs: 4 on the commit loop, 5
  on the SQL threads, and the handovers. Most lines that the holder touches were last written by another
  core. That caps this design near 100,000/s. The next steps are to encode records before taking the
  lock, and to take snapshots without it.
- **Spinning for as long as a wake-up costs** is the usual rule. But the commit loop holds the lock for a
  whole batch, so every thread blocked at each one.
- **A lock is bad on an oversubscribed machine.** At a load average of 90 on 32 cores, the first version
  committed 8,336/s with 4 threads and 16,074/s with 1, probably because its holder was preempted. With the
  whole cluster and its clients on four busy cores, the final version has 16,531/s against 18,174/s.
- **The unlocked read skipped S8's check for a recovery.** A reader could miss a pending commit on one page
  and see it on the next. Reading the code again found that; 430 seeds and the history check had not.
  `ReaderThatPassesItAfterALostEpochSeesNoneOfIt` reproduces it.

## Less work under the lock

A cache line from another core takes 230 ns on this machine, so 10 µs under the lock are about 45 such
lines. A temporary build that timed each acquisition by call site showed, per regional commit, 1.2 µs to
start, 3.8 to submit and 6.6 on the commit loop. The application mix also repeated a third of its
executions under the lock, and placed every interactive transaction there.

| Change | Effect |
|---|---|
| Whoever releases the lock publishes a `ReadState`, which executions share. A reply without the lock waits until its commit is published | A one-shot transaction takes the lock once, and a plain read never |
| The attempt is built, and the transaction destroyed, before the lock is taken | Submitting fell from 3.8 to 2.4 µs |
| Cached and undecided versions share one table entry of one cache line. The loop prefetches attempts in groups of eight, and frees old versions without the lock | Together: the commit loop fell from 9.0 to 6.6 µs |
| Placements run without the lock, and an overtaken execution is rebased (W13) | Application mix: 20,519/s to 28,826/s. Repeated executions fell from 30% to 1% |

The first three took regional with 4 threads from 76,863/s to 106,418/s. These are single runs of 2 or 3 s. Other
work kept the disk busy, so they and the failures below ran with a sleep of 200 µs in place of each synced WAL write.

With synced writes, in three alternating rounds of 3 s, `check` passing:

| Threads | Commits/s | p99, ms | Writer's CPU, µs per commit |
|---|---|---|---|
| 1 | 45,701; 33,494; 31,402 | 38; 48; 55 | 46; 58; 64 |
| 4 | 98,026; 84,463; 81,502 | 21.8; 23.3; 23.2 | 63; 69; 76 |
| 6 | 90,167; 91,365; 99,905 | 22.5; 22.3; 20.0 | 76; 75; 84 |

That is 54%, 63% and 65% of linear. A SQL thread now takes 40 to 48 µs per commit, against 22 to 31 for a
loop that does everything: it still polls for the lock, and most pages were last touched by another core.

### What failed

- **Suspending a fiber that finds the lock taken**, so that its thread executes the next request
  (`6f5e8a0`, removed by `aabed1e`). Executions that wait overtake each other: with an unbounded queue, 47% were
  repeated. Queues of 0, 3 and 8 fibers gave 106,418, 101,350 and 110,696/s on regional, and queues of 0 and 4 gave
  23,384 and 21,125/s on the application mix. It was not tried again with rebasing.
- **Deferring index writes to busy leaves until the lock is held** (`8baaa77`, removed by `aabed1e`). The guess was
  that the end of the timestamp index overtook everybody. It gained at most 8%, and a count by tree then showed
  that 95% of the conflicts were on different rows of one small table. Rebasing covers both.

Not tried: a copy of the internal pages for each thread, which would save about 2 µs of latches and reference
counts, and reading changed pages without the lock. Those reads are half of the application mix's acquisitions.

### The default thread count

One writer, its storage nodes and the clients, all on 8 cores, in single runs:

| Threads | Regional, 300 clients | Regional, 8 clients | One hot row, 100 clients |
|---|---|---|---|
| 1 | 35,154/s | 5,026/s | 31,847/s |
| 4 | 47,944/s | 4,926/s | 29,980/s |
| 8 | 43,706/s | 4,650/s | 32,513/s |

Six writers on 32 partly busy cores lose with threads: the application mix committed 31,778, 21,438 and 15,075/s
with 1, 2 and 3 each. So a writer with at least 4 cores of its own used all but one, up to six. The
[committer](committer.md) has changed that default.

## Checks

In half of its seeds the simulator delays a client wherever it reads, pins or submits without the lock. It
cannot pause the lock's holder, for example halfway through an entry. Only real threads cover that: the
history check runs writers with three, and `make test-threads` runs it under ThreadSanitizer. A further run
under ThreadSanitizer with schema changes, spills, cancellations and certificate reloads gave one report, a
static initialization inside Abseil's uninstrumented library.
