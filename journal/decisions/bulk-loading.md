# Loading one indexed table from many connections

## Problem

Twelve connections that insert batches of 1,000 rows should be faster than one, and as fast as
PostgreSQL. On 32 cores they committed 89 batches a second through one writer and 17 through six,
against 78 for one connection and 160 for PostgreSQL.

The table of `--mix batch-load` has two indexes on random values. A batch writes about 1,500 of their
leaves, so any two batches share some, and commits are serial however many writers there are.

The figures below are batches per second, from single runs of 4 to 6 s with all twelve nodes on one
otherwise idle machine of 8 cores. The rate falls as the table grows, so only the figures of one row
are comparable.

## What gained

| Cause | Change | Before | After |
|---|---|---|---|
| A loser claimed all its leaves, at a notice from each replica for each. The next batch was placed, blocked and placed again | A bulk placement claims one *turn page* per tree, before it places anything | Six writers: 25 | 37 |
| Each entry was searched from the root and kept in two ordered maps | Entries are sorted once. Each parent is searched once and each leaf edited once | One writer: 61 | 83 |
| A transaction on private pages wrote index entries in row order, and fetched uncached leaves one after another | It defers those entries, up to 4 MiB, and writes them in the same way | Six writers, five of them cold: 37, p99 3.8 s | 68, p99 0.7 s, together with the row above |
| | The same | One connection: 60 | 71 |

In the simulator, 120 batches from three writers released 16,668 claims and were placed 269 times
without turn pages. The test now allows 240 and 144.

A turn page holds no data. The root could not serve, because a chain does not follow undecided internal
pages, and a leaf would delay the small transactions that use it. A sample of the written leaves, such
as the lowest ids, was not built: in a large index two batches share a leaf but no sampled one.

Turns would serialize loaders that share no leaf. So a connection takes them only after a conflict, and
tries without one after 32 to 512 batches. Starting at 4 wasted two placements in five during the first
seconds, because each such try also aborts the holder of the turn.

After such a try, the loser also claims the leaf on which it lost. That caused two faults, which the test showed in one seed in ten or twenty.

| Cause | Change | Placements of 120 batches | Most claims released |
|---|---|---|---|
| | None | 148 to 157 | 2,094 |
| Its rival's claim marked the leaf as contended. That blocked the next holder's placement, which claimed the leaf and renewed the mark | A claim does not mark a leaf for which only bulk placements queue | 127 to 135 | 574 |
| It speculated on that one leaf, lost on the next, and after three losses claimed all | No speculation on such a leaf | 126 to 132 | 180 |

The rows are of 100, 100 and 200 seeds. Sending the loser to the end of the queue, without the leaf, had made over 90 of 100 seeds exceed the limits.

## What did not

| Guess | Result |
|---|---|
| Binary searches of 16 leaves in lockstep, so that their cache misses overlap | 97 and 98, against 96 and 93. Removed after `7b3a706` |
| Compressing the redo of all new pages, not only of spilled ones | Six writers: 78 and 75, against 82 and 72 |
| Sending the votes of a turn's first batch before placing its second | 77 and 78, against 70 and 77 |
| Three threads on the one writer | 94 against 97. Execution is an eighth of the work, and the rest holds the writer's lock |
| Four spills in flight instead of one, for `CREATE INDEX` on 100,000 rows | Median 187 ms against 127 ms, which is within the differences between runs |
| Spills of a half or a quarter of the size, for the same | 118 to 135 ms against 116 to 120 |
| An exponential search for the end of a run of keys in one leaf | About 1% of the writer's profile |

**Buffering larger statements** was built (`02b1cfe`) and withdrawn. With a limit of 131,072 operations
instead of 16,384, 60 `COPY` statements of 20,000 rows took 9.3 s instead of 14.5 on one writer, and 11.8
instead of 18.7 on six. But that table has no unique index on random values. With zones 4 ms apart,
`bench load --mix application --scale 10` went from 9 s to 19 s and from 21,000 page fetches to 342,000.
On separate machines it took 271 s instead of about 20. The likely cause is that each unique key is
checked at the old snapshot, whose uncached versions are fetched one by one.

Placing all waiting batches in one attempt was not built. It saves the leaves that they share: by
calculation a quarter at a million rows, and nearly none at ten million.

## Result

Three alternating runs of `benchmarks/compare.py batch-load --warmup 2 --seconds 5`. Its cases follow
each other on one table, so the one connection has the smallest. Alternating on a table of 0.4 to 2.8 million
rows, one connection had 67 to 69, and six writers 69 to 75.

| Connections | Before | After | PostgreSQL, 4 of 6 |
|---|---|---|---|
| One | 59; 57; 73 | 82; 93; 101 | 40; 42; 47 |
| Twelve on one writer | 75; 67; 64 | 98; 92; 104 | 119; 129; 123 |
| Twelve on six writers | 20; 16; 26 | 69; 80; 78 | |
| Their p99, seconds | 3.3 to 5.2 | 0.2 to 0.4 | |

Other loaders, through psql, in seconds. These are single runs, and the earlier figure is in parentheses.
The earlier runs shared one cluster, which was freeing the tables of the run before.

| Load | One connection | Twelve on one writer | On six writers | PostgreSQL, twelve |
|---|---|---|---|---|
| Four tables of TPC-C with indexes and foreign keys, 1.8 million rows, in `INSERT`s of 512 kB | 21.1 (24.5) | 21.6 (32.2) | 9.3 (11.1) | 13.3 |
| 1.2 million rows with two random indexes, in `COPY`s of 2,000 | 10.6 (15.5) | 9.1 (14.4) | 11.0 (24.9) | 6.6 |
| In `COPY`s of 20,000 | 7.7 (10.6) | 14.5 (25.7) | 18.7 (16.5) | 7.9 |

With each `INSERT` inside `BEGIN`, the first load had 35 errors before these changes, on the table leaves
that neighbouring warehouses share. That rule is unchanged. With replay it has none, and takes 8.4 s.

## What remains

A turn of two batches takes about 22 ms, all of it serial: 9.5 to place and submit them, 1.3 for the
votes, 5 for the log, 2 for the stream, and 2.5 for the next writer to apply the entry. A speculation
would overlap the last three with the next placement, but replicas would have to announce the redo of
3,000 pages. One connection needs neither of the last two.

One writer is limited by its lock. A written leaf costs it about 5 µs, in cache misses that are spread
over the search, the copy, the undecided versions, the commit and the freeing of the old version.
PostgreSQL uses no less CPU time for a batch, but on twelve cores.

Binding is 30% of the writer's time for `INSERT`s whose row counts differ, because they share no template.

On a small table, `CREATE INDEX` runs at 0.46 to 0.56 of PostgreSQL's speed, and `pgbench -i` at 0.52. Of about 135 ms for
100,000 rows, 15 scan the table, 6 sort, 88 insert the entries and commit their pages, 14 scan again, and
12 commit the schema changes. The writer sends each page 17 times, which is a fifth of its CPU time.
