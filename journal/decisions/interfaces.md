# Every interface against PostgreSQL

## Problem

Only the freight workload had been timed. `benchmarks/interfaces` times 35 other cases on Quorate
and on PostgreSQL 15 with 4-of-6 durability. The goal was no ratio below one half. All figures here
are from a shared machine with a load average of 30 to 130; single ratios moved by a factor of two
between runs.

## Changes

| Problem | Change | Measured |
|---|---|---|
| A scan of uncached pages paid one round trip per leaf | From its fourth leaf, a cursor loads up to 64 further ones, which it takes from the parent | 1,000,000 rows: 3.64, 3.42 s became 0.57, 0.68 s. Backward: 3.60, 3.94 s became 0.79, 0.69 s |
| An index scan paid one round trip per uncached row | After 8 entries, it reads up to 64 at a time and prefetches their rows | 45,000 rows after a restart: 656, 936 ms became 154, 158 ms; a noisier repeat gave 350 to 420 ms. The hope that cached rows would get twice as fast was wrong: about 95 ms became 81 ms |
| `CREATE INDEX` committed every 256 rows | Steps double up to 16,384 rows, and shrink again after a conflict | Ratio 0.04 became 0.22, together with the first [page search](page-search.md) change |
| It also searched the index for each row, in random order | It inserts in key order, and searches only if the key exists | Ratio 0.22 became 0.46 between two runs of the benchmark. Direct timings of the last step alone were within the noise |
| A decoded value was moved three times while its stores were pending | It is built in its slot | An aggregate of 300,000 rows, run simultaneously: 113, 114, 111 ms became 63, 92, 87 ms |

`oversize_threshold:0`, meant to stop jemalloc from returning large frame buffers to the kernel,
made no difference to `pgbench -i`.

## Scans, index builds and bulk loads

On a quiet machine, seven cases were still below one half: `CREATE INDEX` 0.24, the filtered scan
0.34, `pgbench -i` 0.35, the index range 0.39, the aggregate 0.43, and two that conflicts decide. The
figures below are again from a machine with a load average of 35 to 130.

| Problem | Change | Measured |
|---|---|---|
| A scan decoded every needed column before its first condition, and allocated each long string | Columns are decoded when a condition first needs them, common types inline, and a string reuses its slot's allocation. `LIKE` skips to its next literal | Filtered scan, best of 11: 51 ms became 23 ms |
| `sum(numeric)` and `max` copied two values for each row | Accumulators of their own; a plain argument is not copied | Aggregate, together with the decoding: 79 ms became 41 ms |
| An index scan searched the table twice for each row, in random order | Batches of up to 32,768 rows are fetched in key order, and returned in index order | 45,000 rows: 97 ms became 39 ms |
| Those searches still missed the processor's cache. Prefetching the whole leaf did nothing: 128 prefetch instructions took 1% of the profile, so most must be dropped | Real loads of each line, for leaves with four or more searches | 40 ms became 30 ms in one comparison; within the noise in another |
| Each step of an online build inserted all over the index, so every page was written many times | One sort and one load from a snapshot, then a second scan that repairs the rows that changed | 100,000 rows: 436-602 ms became 196-295 ms. 300,000: 1,413-1,741 became 672-1,057 |
| A bulk load stopped every 16 MiB to commit its pages, in frames so large that a quarter of the writer's time went to page faults | Filled leaves leave in batches of 128 while the load continues, compressed with LZ4 | `pgbench -i -s 5`: 4.4-4.9 s became 3.8-4.5 s |
| Each batch first waited for a commit that lists its pages | Page ids are listed 2,048 at a time, in advance | 3.8-4.5 s became 2.0-2.5 s |
| A leaf counted as filled only if the new key became its high key. With long keys there is seldom room for that, so an index still left in one commit, and 60% of the writer's time was page faults. Zstandard, below, was tried before this was found | Any split of an ascending run counts | `CREATE INDEX` in the benchmark: 567-732 ms became 219-354 ms |
| Adding a primary key sorted rows that were already in order | They are inserted at once while they are | That phase: 0.85-1.35 s became 0.74-0.77 s, at different loads |

Zstandard level 1 instead of LZ4 was worse: 263-283 ms of writer CPU per index build against
173-203 ms, and 920-970 ms on all nodes against 530-680 ms.

A bottom-up builder was not written. Inserting sorted entries is 16% of the writer's time in an index
build, and already leaves full pages. Much of the remainder is copying: each page goes to six
replicas in the vote round, to six in the log entry, and to five other writers.

Three designs for the online build were considered. Inserting sorted entries into an index that
writers already maintain needs tombstones for deleted rows, and conflicts with every concurrent
insert into the part that is still empty. A separate tree of changes needs one more schema state, and
a merge. Loading first and repairing afterwards locks only the rows that changed. Its cost is that a
unique index has stale entries for a while, so a writer that meets one must check its row.

On the freight mix, the executor and the row format together are 7% of a writer's thread, with no
function above 1%, so nothing was changed there.

## Functions and per-row costs

From 88 further queries (see [run-time choices](run-time-plan-choices.md)). Best of five, in ms, on an 8-core
virtual machine where repeated runs differ by up to a factor of two. PostgreSQL may use three processes.

| Query | Change | Before | After | PostgreSQL |
|---|---|--:|--:|--:|
| `round(price / quantity, 2)`, 600,000 rows | Division and rounding in 128 bits instead of GMP | 870 | 145 | 75 |
| `price::float8` | One exact division instead of text | 305 | 113 | 68 |
| `to_char` grouping | A pattern's first and last letter are tested before its case variants are built | 670 | 137 | 146 |
| `->>`; `@>`; `?` on `jsonb` | Members are read in place, up to the match | 103; 70; 66 | 34; 19; 25 | 78; 27; 25 |
| Sums of products | Calls with one or two arguments use no vector | 427 | 250 | 238 |
| `SELECT *`, top 10 | The first key is compared with a rejected row's; then also before other columns are decoded | 79 | 41; 24 | 25 |
| `OFFSET 100000` in index order | Skipped rows are not fetched | 58 | 2.1 | 18 |
| `AT TIME ZONE` | The last name is remembered | 92 | 61, 42 | 53 |
| Join to 20,000 rows | An integer key is identified by a bijective hash | 85, 169 | 57, 89 | 89 |
| Four aggregates | Arguments are read in their slots, and a `string_view` no longer passes through the stack | 57, 30 | 38, 24 | 36 |

Three attempts at the index range, where 30% of the time is cache misses in leaves, were reverted.
Prefetching whole leaves gained nothing (34 ms), nor did real loads of every cell (21 to 37 ms against 26 to 35).
Interleaving the searches of 128 keys gave 24 to 32 ms
against 33 to 50, nothing on three of four similar queries, and would wait for the whole read-ahead window of a
large value.

**sysbench measures wake-ups.** With 8 clients on 8 cores, PostgreSQL does 190,000 point reads/s, probably
because each backend shares a core with its client. One writer did 68,000/s with its default of one SQL thread
and I/O threads, and 215,000/s with 8 SQL threads that own their sockets; `read_write` 450 and 1,309/s. In the
profile of `read_only` on one SQL thread, half of the samples are in the kernel's scheduling and wake-up paths.

Of the 88 queries, those still below one half were text concatenation, `ROLLUP`, an `IN` list on a status, and
joins of five tables. A query uses one thread.

## Not done

A scan of more than the cache holds still evicts the pages that are not read during one sweep of the
clock. Keeping its pages private to the transaction would not work: a later write to one of them
needs the cached version, and would abort on every execution. The cache itself has to evict them
first.
