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

## Still below one half

| Case | Ratio | Why |
|---|---|---|
| Strong read | 0.16 | It needs a round trip to a quorum of storage nodes, and PostgreSQL's primary needs none. This cannot be removed |
| sysbench reads, 8 clients of one writer | 0.20, 0.27 | One thread against eight processes, at 0.9 and 1.25 times the work per CPU second. On six writers the ratios are 0.62 and 0.89 |
| `pgbench -i` | 0.25 | A table is stored in its primary key, so adding the key writes every row a second time. A quarter of the writer's time is sending, because each page goes out in the vote round and again in the log entry. Not a physical limit |
| Cached index range of 45,000 rows | 0.27 | Each row is a search of the table's tree, at about 1.3 µs. PostgreSQL's index holds row addresses, which it sorts by page. Sorting the keys when no order is needed was not tried |
| sysbench `oltp_read_write` | 0.44 | Its interactive transactions put most writes on a few leaves, where PostgreSQL locks rows. At first there was one `40001` per commit. Contention splits doubled the rate within 4 s, which is longer than a run |
| `CREATE INDEX` | 0.46 | It is built online, by insertion into a shared tree. PostgreSQL blocks writes and builds from one sort |
| Filtered scan | 0.47 | PostgreSQL uses three processes. By CPU time the ratio is 0.75 to 1.1 |

## Not done

A scan of more than the cache holds still evicts the pages that are not read during one sweep of the
clock. Keeping its pages private to the transaction would not work: a later write to one of them
needs the cached version, and would abort on every execution. The cache itself has to evict them
first.
