# The commit path

## Roofline

A freight commit changes about three pages with about 200 bytes of redo. The costs below come from
the hardware figures of the peer baselines (a loopback message: 12 µs of CPU when the receiver is
running, 33 µs when it must be woken; a synced write: 0.2 to 0.5 ms) and from estimates where marked.

| Per commit | Count | µs of CPU |
|---|---|---|
| Client (pgbench), measured | | 40 |
| Writer's half of the request and the reply | 2 messages | 12 |
| Execution, estimated: 3 descents, 3 page copies, about 20 cache misses | | 10 |
| Five other writers apply the entry, estimated | 15 lookups | 3 |
| Six replicas vote and apply, estimated | 36 lookups | 8 |
| Messages between nodes: 29 per batch, 20 commits per batch | 1.5 messages | 17 |
| WAL: 6 nodes, 2,000 writes/s each, 60 µs each, at 120,000/s | 0.1 writes | 6 |
| Checkpoints and compaction, estimated | | 15 |
| Total | | 111 |

Bytes (3.4 KB per commit over loopback, 1.2 KB to the WALs) are far from any limit. So 28 cores
allow about 250,000 commits/s. Two other limits come first:

- **One thread per writer.** It has about 30 µs of the above, so six allow 200,000/s.
- **The hub page.** Six writers take turns on it, and 5% of transactions wait for a hot page, so the
  overall p99 is about 0.8 of a cycle of six turns plus queueing. A turn may take about 3 ms.

The measured peak is 110,000 to 118,000/s (see [benchmarks](../../docs/benchmarks.md) for current
figures). The writer thread is saturated at about 50 µs per commit, and its profile is flat: no
function has more than 5%, and the largest items are cache misses on pages and on per-connection
state. The gap to the roofline is that thread. [Several threads](writer-threads.md) came
later. The storage nodes' event loops are also fully busy at the peak, so they may be the next limit.

## What the baseline got wrong

The baseline's p99 was 55 to 59 ms at 80,000/s. A turn crosses three iterations of a writer's event
loop, and each iteration ran every ready client, for 2 to 3 ms.

## Each mechanism by itself

Commit `9574bcd` has a switch that removes each one. `quorate bench run`, freight, 900 clients in a
closed loop, scale 20, 3 s after a 3 s warm-up, three rounds on an idle 32-core machine:

| Variant | Commits/s | p99 ms |
|---|---|---|
| All mechanisms | 110,429; 114,366; 111,638 | 25.2; 22.4; 24.4 |
| Without the 150 µs budget for client requests | 110,261; 103,253; 110,339 | 33.5; 34.0; 32.6 |
| Without the 1 ms batch delay under saturation | 104,610; 104,601; 102,460 | 29.1; 30.1; 27.9 |
| With a batch delay of 2 ms | 108,208; 94,610; 106,302 | 23.8; 27.8; 23.3 |
| Without the send threads | 102,926; 100,941; 104,467 | 22.0; 22.7; 22.0 |

The budget costs no throughput and removes 9 ms. The batch delay gains 8% and, unexpectedly, also
lowers the p99. The send threads gain 9% for about 2 ms. Removing the budget also disables the other
two in effect, because the loop then never counts as saturated.

## Wrong guesses

- **The request budget with a batch delay for votes only** moved the p99 from 55 to 25 ms but left
  throughput at 83,000/s. The writer still sent more than one frame per commit: votes, entries and
  notices each had their own, and every retry after a cross-region conflict counted as urgent. Letting
  entries and claims wait too, unless a rival is waiting, cut frames by a third.
- **Huge pages** (`thp:always` for jemalloc) were expected to raise throughput, because the profile is
  dominated by cache misses. Three runs against the baseline, with unrelated SQL changes in between,
  gave 82,255 to 83,282/s against 77,216 to 84,415. They halved the system time of a bulk load, from 35
  to 17 s across the writers, and stayed for that.
- **A lazy send in the network layer** (leave with the next frame or after 1 ms) was never used: at
  low load it would delay every cache miss, which waits for commit notices. The event loop knows
  whether it is saturated, so the delay moved there.
- **Prefetching the replicas' version tables** was not timed by itself. The lookup fell from 10% to
  4% of a storage node's profile.

## Cache misses

A pointer chase on this virtual machine takes 190 ns per miss, 260 ns across many huge pages and 525 ns
across many small ones. A commit has on the order of a hundred misses, and the instructions hardly
matter: **profile-guided optimization with ThinLTO gained nothing** (simultaneous runs on a busy
machine: 47.7, 53.0, 51.4 µs of a writer's loop without, and 52.7, 54.6, 53.0 with). So the changes
below remove misses or overlap them. Shares are of one process's `cpu-clock` samples on a busy machine,
where wall-clock figures resolved nothing. (A [later attempt](profile-guided-optimization.md) did gain
from a profile.)

| Change | Its own gain |
|---|---|
| [Page versions share their cells](page-versions.md) | About 5% of a writer |
| A replica decodes a held attempt once, instead of four times, and finds pages in `PageMap`. Abseil's table reads a control byte and then a slot, and its `prefetch` only guesses the slot. Nothing was prefetched at commit, by when the vote's lines had left the cache | `RedoBuffer::add`, `get_newest_version`, `VoteTable::receive` and `release` fell from 27% to 6% of a storage node. On idle cores its loop fell from 42 to 34 µs per commit, with the new event loop included |
| A writer prefetches another writer's entry in three passes: table, page header, cell | `PageCache::apply` was 1.7% to 2.8%; the passes cost 0.5% |
| The encoder buffers small fields | Not measured alone |
| Superseded versions are in one queue, not in a vector per page | Not measured alone. Dropping them was 1.1% here and 2.7% with zones apart |

## What did not help on idle cores

Commit `faba8e4`, `benchmarks/commit_cost.py`, 28 cores, scale 15, three rounds of 7 s. The host's other
tenants moved every cost together by up to 15%, so only the order of magnitude of a gain is resolved.

| Variant | Thousand commits/s | Writer's loop, µs per commit | Client, µs per commit |
|---|---|---|---|
| As committed | 123; 134; 127 | 43.7; 39.7; 40.3 | 42; 37; 38 |
| Without the shared stack | 126; 119; 125 | 41.3; 43.0; 41.1 | 39; 42; 39 |
| Without prefetching a woken fiber's stack | 133; 103; 120 | 40.9; 46.5; 41.9 | 40; 45; 40 |
| jemalloc never purges, so huge pages stay whole | 118; 125; 122 | 43.3; 40.2; 41.1 | 42; 40; 42 |
| Batch delay of 2 ms | 125; 121; 121 | 41.2; 40.8; 41.1 | 40; 38; 40 |
| Batch delay of 0.5 ms | 133; 129; 125 | 40.1; 40.1; 41.1 | 39; 38; 41 |
| Request budget of 400 µs | 120; 120; 125 | 42.3; 42.3; 41.0 | 41; 40; 39 |
| Checkpoint files without LZ4 | 129; 127; 132 | 40.2; 41.1; 39.8 | 39; 39; 38 |

- **The shared stack** (`b9dd7b8`) ran each one-shot transaction on the stack used last, because a
  connection's own is cold. Relative to the client's cost, which follows the host's speed, neither it nor
  the prefetch changed the loop. Both were removed.
- LZ4 was 60% of the checkpoint thread in a short profile, but omitting it saved only 1.5 of that
  thread's 6.8 µs. It stays.
- The loop is now about 85% busy, not saturated, and doubling the batch delay does not reduce any
  node's cost. So with 150 clients per writer the request queue often runs empty, and the latency of
  the vote round, the WAL and the client limits the rate together with the loop.

## Where the time goes now

`benchmarks/commit_cost.py`, 28 idle cores, scale 50, three alternating rounds. The later commit also has
the [I/O threads](io-threads.md). The host took 32 s of CPU time from its first round, and 1 to 3 s from
each of the others.

| | `c63bd85` | `38b52ba` |
|---|---|---|
| Closed loop for 30 s, commits/s | 104,924; 100,406; 101,836 | 114,094; 133,061; 128,815 |
| Its p99, ms | 24.0; 25.4; 24.4 | 22.7; 18.1; 19.1 |
| Its maximum, ms | 77; 86; 110 | 87; 47; 77 |
| Writer's loop, µs per commit | 56; 57; 57 | 47; 42; 42 |
| Writer's other threads | 22; 23; 24 | 32; 29; 29 |
| Storage loops | 41; 43; 43 | 35; 31; 31 |
| WAL, page reads, checkpoints, compaction | 34; 34; 32 | 35; 26; 31 |
| 80,000/s for 8 s, p99 ms | 25.5; 20.8; 36.9 | 18.9; 13.4; 13.5 |
| 100,000/s for 8 s, p99 ms | 607; 525; 370 | 362; 85; 17.9 |

The writer's loop is still 90% busy, at half of the roofline. Most of its 42 µs is one cache miss here and
there, in about a hundred functions. The next step was to execute on
[several threads](writer-threads.md).

## A regression with one thread per writer

After threads, row buffers and activity tracking were added, freight on idle cores fell from 135,800/s
at `3563e5c` to 115,500/s. The loop took about 8 µs more per commit, and no new function had more than 0.7.

The figures are `cpu-clock` samples of the loops of two writers under the regional mix, with both binaries
running at once on an oversubscribed machine. The changes were applied together, so each gain is that of the
functions that it touches. Totals varied by more than the sum of the gains.

| Change | Functions | ns per commit |
|---|---|---|
| With one thread, no latches, one shard and plain reference counts (`PageThreading`) | `copy_readable_write`, `make_exclusive`, `UndecidedPages::add` | 1,309 to 282 |
| | Releasing page references, which is no longer inlined | At least 598 to 798 |
| The session registry shares a prepared statement's text | `record_execution` | 421 to 263 |
| A transaction's start reads the clock once | `clock_gettime`, `MonitoredLoop::get_time` | 1,008 to 662 |
| `PageTransaction` is on the heap, not on the connection's cold stack, and `PreparedAttempt` is moved once less | Its constructor, `try_commit`, `~PreparedAttempt` | 849 to 300, less about 200 for allocating |
| The cache's table is prefetched before the undecided pages are searched, as it once was | `copy_newest` | 1,447 to 1,042, but the prefetch takes about as much as that saves |
| The filter of recent writes is prefetched | `apply_record` | 397 to 33 |
| A woken fiber prefetches its attempt, and applying one prefetches two lines of each superseded page | `submit`, its callers and the destructors | 5.3% to 4.7% of the loop |

**Atomic instructions looked more expensive than they were.** A profile charges them for the earlier cache
misses that they wait for. After the first three changes, the total moved only from 44.4 to 44.1 µs, and the
rate from 31,491/s to 32,640/s, against 36.1 µs and 33,275/s at `3563e5c`.

Means and ranges of four simultaneous runs of 3 s, at a load average of 35 to 49:

| | Commits/s | Loop, µs per commit |
|---|---|---|
| `3563e5c` | 31,362 | 35.4 (31.9 to 39.8) |
| Before the changes | 25,603 | 48.4 (45.0 to 51.3) |
| Without the last one | 27,322 | 44.7 (42.3 to 50.3) |
| With all | 29,814 | 40.7 (35.9 to 43.4) |

## The roofline again

Freight on six writers at 142,000/s, in µs per commit. The floors are estimates: a cache miss takes 0.2 µs here, and
only independent ones overlap.

| Part | Measured | Floor | The floor assumes |
|---|---|---|---|
| Writers' socket calls | 27 | 17 | One request, one reply and the frames, with no spinning |
| Protocol, sessions and SQL | 17 | 8 | 25 misses on a connection's state, and 3 µs of instructions |
| Searches, page edits, votes and the log | 13 | 6 | Three dependent misses in each of 3 leaves and 3 parents |
| Other writers' redo | 4 | 2 | 14 overlapped table lookups, and 4 cached pages |
| The loops' system calls and wake-ups | 5 | 2 | A loop that never sleeps |
| Storage nodes | 51 | 37 | The first table, with half of its messages |
| Servers | 117 | 72 | |

The parts of the loop are shares of its profile. With the client's 22 µs, 31 cores would allow 330,000/s at the
floor and 220,000/s at today's cost. Six loops of 39 µs allow 155,000/s, so they are still the limit, and
195,000/s needs loops of 30 µs. No function of theirs takes more than 2 µs.

One table for cached and undecided pages, shared snapshot registrations, and no mutex with one thread
took about 1 µs off the lookups, but the loops remain 5 to 10% slower than the release's. Three alternating rounds
of 3 s (hot row: 2 s), of which other work disturbed the second:

| | `3563e5c` | With these changes |
|---|---|---|
| Freight, commits/s | 143,358; 80,166; 128,975 | 141,970; 112,124; 116,256 |
| Its loops, µs per commit | 36.7; 45.9; 38.3 | 38.6; 41.1; 42.3 |
| One hot row, commits/s | 60,951; 62,423; 57,392 | 47,520; 54,954; 51,066 |
| Its loops, µs per commit | 40.3; 40.5; 43.3 | 46.9; 45.9; 49.5 |

Two further pairs put the hot row 7% and 11% behind. Its turns are serial, and each transaction resumes in its turn
on a cold stack. The profiles differ by 1.5 µs in `txn/`, 1.2 in `sql/` and 1.7 in the kernel, and by less than 0.5 in
any one function outside the kernel. Latches were a wrong guess: a writer with one thread takes none.

## Stalls

Nodes now log any event loop delay or WAL write of 50 ms or more. In the three rounds above, the last ten
warnings of each were from the bulk load, except for one WAL write of 56 ms. No stall of 200 to 400 ms
appeared, and the earlier ones remain unexplained; the rehashing and freeing of tables, which were
suspected, did not show up.

The open-loop runs with a p99 of hundreds of milliseconds are therefore a backlog, not a stall. They commit
more than is offered, so the backlog is from the warm-up, probably from connecting and from the first
page splits. At 100,000/s the writers have little capacity left to drain it.
