# One writer on many threads

## Problem

A writer committed about 30,000/s on any machine, because one event loop did everything but the socket
calls. The goal was 100,000/s for the regional mix, and 70% of linear from 1 to 4 threads. The result is
about 80,000/s and 58%.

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

Hence the default: one thread below 8 cores per writer, and at most six.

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

## Checks

In half of its seeds the simulator delays a client wherever it reads, pins or submits without the lock. It
cannot pause the lock's holder, for example halfway through an entry. Only real threads cover that: the
history check runs writers with three, and `make test-threads` runs it under ThreadSanitizer. A further run
under ThreadSanitizer with schema changes, spills, cancellations and certificate reloads gave one report, a
static initialization inside Abseil's uninstrumented library.
