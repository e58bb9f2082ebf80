# The planner and executor

## Problem

A cached point read, update or insert must cost the writer's thread very little, and scans, joins
and aggregates should not be slower than PostgreSQL's on one core. There are no table statistics.

## Design

These were chosen by reasoning; the alternatives were not built.

**One array of values for a statement.** Each column has a slot. Operators are pull iterators that
write their own slots, so a join copies nothing, a correlated reference is an ordinary one, and a
subquery in `FROM` that only renames columns has no operator. Pulling lets a portal stop after any
row. An execution is pooled with its buffers.

**Deferred writes.** A transaction sees its own writes, but a statement must not. Writes are
therefore queued to the end of the statement, unless the planner shows that no scan can meet them,
which holds for every freight statement. One rule covers the Halloween problem, `UPDATE ... FROM`,
and data-modifying `WITH`.

**Index joins whenever possible.** Hashing a table of unknown size can exceed the memory limit;
an index search is at worst a constant factor slower.

## Measurements

The freight tables at scale 10 (600,000 shipments), cached, one writer of a local cluster against
PostgreSQL 15 with `jit = off`, no parallel workers and `work_mem = 512MB`. Times are from psql, in
milliseconds, the fastest and slowest of alternating runs. The machine was a shared AMD EPYC at a
load average of 25 to 60 on 32 cores, and the same query varied by a factor of two, so only large
differences mean anything.

Changes, each against the build before it (A and B three runs, the others five):

| Query | A: first | B: `Value` copies | C: lookup cache | D: decoding |
|---|---|---|---|---|
| Two conditions, `count(*)` | 138-141 | 118-155 | 168-187 | 127-151 |
| `sum` and `max` of text | 253-326 | 220-242 | 297-376 | 256-324 |
| Join to `routes`, 21,600 rows | 358-605 | 333-524 | 296-404 | 183-295 |
| Join to `hub_inventory`, 24 rows | 228-306 | 215-316 | 198-228 | 139-193 |
| PostgreSQL meanwhile, first query | 87-97 | 92-139 | 124-151 | 145-154 |

- **B.** The guess was that virtual calls and `Result` would dominate. The profile instead had half
  of `decode_row` and of `load_slots` on single load instructions: a `Value` was written in pieces
  and at once copied with wider loads, which defeats store forwarding. It is now always written as
  16 and 8 bytes.
- **C.** Index joins to small tables took about twice PostgreSQL's hash join. A cache of point
  lookups, limited to 1/64 of the statement's memory, closes most of that without knowing sizes.
- **D.** Reading a field's tag was a call that returned a `Result` through memory; it is now inline.

After all of them, five runs:

| Query | PostgreSQL | Quorate |
|---|---|---|
| `count(*)` | 62-114 | 53-142 |
| Two conditions, `count(*)` | 103-165 | 113-182 |
| `sum` and `max` of a 128-byte text | 131-216 | 191-296 |
| `GROUP BY`, 24 groups | 142-231 | 130-202 |
| `GROUP BY` two unindexed columns | 636-844 | 351-539 |
| `GROUP BY` the primary key | 113-221 | 169-292 |
| `count(DISTINCT)` | 147-222 | 141-256 |
| Sort by two integers | 486-799 | 336-451 |
| Sort by a 128-byte text | 376-586 | 596-646 |
| Top 10 by two integers | 161-206 | 152-213 |
| Join to `routes` | 141-467 | 168-320 |
| Join to `hub_inventory` | 164-232 | 116-146 |
| Hash join on an expression | 179-356 | 105-156 |
| One region's accounts joined through a secondary index | 20-35 | 23-36 |
| Self-join on the primary key | 125-237 | 361-708 |

Still slower: long text, which is copied out of the page for each row; groups of one row, which
allocate an accumulator each; and joins of two large tables, for lack of a merge join.

In a profile of the freight mix (120 clients, 52,695 transactions, 4.2 s of writer CPU), the
operators and expressions took about 2.4% of the samples, or 2 microseconds a transaction. The table
and tree layers below them took 19.6%.

## Testing

132,000 random statements (33 seeds of the test) agreed with PostgreSQL. The generator uses integer
columns only and avoids errors; the scripts cover other types and SQLSTATEs.
