# Keeping one client's work from delaying the others

Ordinary statements stalled a writer, ended its epoch or exhausted its memory. Each case below
exercises one change. The figures are single runs of `3563e5c` and of the change, with two local
writers, on 32 cores at a load average of 40 to 110. Counts and memory are reliable; times are not.

| Case | Before | After |
|---|---|---|
| 64 sorts of 60 MB, limit of 2 GiB: peak resident memory | 2.45 GB | 1.59 GB, for 9.0 s of CPU instead of 5.4 s |
| Updates beside 8 CPU-bound queries, as a share of the rate without them | 20% | 78% and 57% |
| CPU that those queries use in one second, 1.5 s after their clients are killed | 1.37 s, the probe included | 0.02 s |
| Slowest `SELECT 1` beside `jsonb_agg` of 200,000 objects | 451 ms | 171 and 19 ms |
| 1,301 times `CREATE TABLE` and `PREPARE`: memory growth | 840 MB | 26 MB |
| At 10,000 tables: psql's `\d`; one `CREATE TABLE` | Not measured here | 98 ms; 4 ms |
| First read of a 20 MB value | 735 ms | 268 ms |
| Queue by `DELETE`, 16 consumers on two writers | 520/s, falling | 1,300 to 1,600/s in six runs, 4,900/s in one |
| Queue by `UPDATE` | 580/s, falling | 1,100 to 2,400/s in six runs, 4,000/s in one |
| p99 on another table during a contended `UPDATE` of 400,000 rows (20 ms without it) | 7,600 ms | 220 ms |

The queue's earlier figures are from just before its change.

## Memory

A fixed share per connection wastes most of the limit, and admission control makes a short sort wait
for a long one. Instead a statement may hold half of what is still free in the spillable half of the
pool, as ports share the buffer of a switch. That needs no count of statements, and no thread has to
make another's statement spill. One atomic counter is updated per 64 KiB, so small statements never
touch it. The spill block size had to follow the lowered threshold: 64 merge blocks of 256 KiB would
exceed it many times. Uncommitted pages are not counted, because they cannot spill.

## Time slices

The clock was read every 64 steps, and the slice began only at the first reading, so 128 slow rows
ran without yielding. Options that were considered but not built:

- Reading the clock at every step costs about as much as scanning a row.
- An adaptive step count fails when rows become slow suddenly, and does not reach inside a function.
- Running slow functions on another thread races on the reference counts of values. It remains for
  RE2, which sees only bytes and cannot yield.

A thread that increments a counter makes the test one load. It sleeps while no fiber runs. An expired
slice is confirmed against the thread's CPU time, because otherwise a preempted short transaction
would yield and lose its position in a chain. Copying or hashing one value still does not yield.

## Catalog

A catalog version is a set of persistent AVL trees, so a copy is constant and a change logarithmic.
A hash trie would not give the creation order that listings need. A ring of the last 4,096 changed ids
tells a writer what to read; comparing stored encodings would still have read every object.

A plan is kept if every object that planning looked up is the same object in the new version. The
catalog records those lookups itself, so no binder code can forget one. Executions are rebuilt, since
they also depend on the foreign keys of other tables. A scan of `pg_class` still lists every relation.

## Read-ahead

Fetching each hinted page both at the snapshot and in its newest version would double the reads of
every scan. Instead, the first page that turns out too new starts the fetches for the pages after it.
In the simulator, at most 20 of 200 updated leaves start a fetch of their own.

## Turns and claims

A batch of 30 s needed more than a higher cap on a turn. Waiting transactions gave up after 10 s and
passed it, and the splits that they request went ahead of it. The test found a third cause: a batch
that waits without ever yielding had a shared turn, which does not exclude its own writer.

Every claim was renewed each 40 ms and answered by six notices: 5 million messages a second for
32,768 pages. One lease per writer would keep a claim for ever if its release were lost, so each claim
keeps a lifetime, proportional to its transaction's size. The remaining 220 ms were not profiled.

## Queues

A turn commits one job per consumer, so the rate follows the commit latency. A consumer queued only for
the index leaf, and then lost on the table's leaf, which requested about one split per two jobs. A
transaction that erases the first of several entries of any leaf now requests no split, and queues at once
for all the pages that it writes. The two were measured together, with `quorate bench --mix queue`:

| Two writers on 8 cores, one run of 5 s | Before | After |
|---|---|---|
| 16 consumers by `UPDATE`: jobs/s | 1,449 | 2,880 |
| Their aborted attempts per job | 0.83 | 0.07 |
| 16 by `DELETE` | 1,372 | 3,201 |
| 64 by `UPDATE` | 4,104 | 7,651 |

In the simulator, stopping the splits alone raised 6,130 jobs/s to 7,310. On an idle machine with 32
cores, 16 consumers take 8,236 jobs/s by `UPDATE`, with no second below 7,300, and 9,133 by `DELETE`.

## Beside 40,000 commits/s

`benchmarks/interference.py`, six writers, scale 10, single runs of 2 to 7 s. No epoch was lost and no transaction
failed. Other work shared the disk, so the first run replaced each synced WAL write by a sleep of 200 µs. The second,
with synced writes, misses 25 ms even without a background activity, so it does not isolate their effect.

| Activity | Without syncing: p99; maximum, ms | Synced |
|---|---|---|
| None | 6.0; 11 | 28; 58 |
| 8 CPU-bound joins | 6.3; 12 | 66; 96 |
| `jsonb_agg` of 100,000 rows | 12.8; 27 | 44; 100 |
| 64 sorts | 26.9; 1,035, before the fix below | 70; 108 |
| `CREATE TABLE` among 10,000 | 18.3; 41, on busy cores | 11.5; 28 |
| A scan of a table that is being updated | 7.4; 13 | 61; 99 |
| `UPDATE` of 1,000,000 busy rows, which did not finish in either run | 97; 269 | 27; 213 |
| `DELETE` of 250,000 rows with a uuid index | 13.2; 49 | 75; 122 |

Matching a profile with the loop iterations of over 8 ms gave the causes:

- A sort wrote a whole run without yielding, for up to 14 ms, so one round over 64 sorts took most of a second.
  It now yields.
- The large `UPDATE` stalls its writer three times, for 87, 196 and 44 ms: when it claims its leaves, submits them, and
  learns the outcome. Two thirds of that are first touches of huge pages, each of which takes 9 ms on this
  virtual machine. The rest is 35 to 45 ms each of loops over its pages that cannot yield. Neither is fixed. A thread that keeps
  some touched memory in the allocator would remove the first part.

The batch of 30 s ran only beside 1,000 commits/s, whose p99 was 14.5 ms. It committed after 90 s, in its third
execution. The second is buffered and has no turn, so it loses to the short writes as the first did.
