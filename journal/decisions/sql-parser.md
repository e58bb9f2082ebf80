# Reading libpg_query's parse tree

## Problem

Clients such as psycopg2 send every statement as text with literals, so each one is parsed. The
target was at least half of PostgreSQL's rate for such queries. The library's serializers also
recurse without a limit, so a long `1+1+...` crashes the process.

## Options

One `UPDATE` of the freight workload, parsed 100,000 times in a temporary program, one run, on a
shared AMD EPYC:

| Interface | Microseconds | Deep input |
|---|---|---|
| Protobuf, decoded with protobuf-c | 40.4 | Needs a separate depth estimate from the tokens |
| Raw tree, through PostgreSQL's server headers | 3.7 | The conversion counts its own depth |

JSON was not tried: it loses negative integers in this version.

The raw tree was chosen. Its price is a build dependency on `postgresql-server-dev-15`, and that the
headers are not the library's own.

## What went wrong

**The headers differ from the library.** The guess was that one major version has one layout. The
first differential run rejected every `LIMIT` as `WITH TIES`: libpg_query moves one enumerator of
`LimitOption`. Comparing the 57 enumerations and 228 structs in the library's `.proto` file with the
headers showed no other difference in a type that we read. A new version of the library needs that
comparison again.

**A limit on the syntax tree does not bound the plan.** 990 outer joins passed the parser and
overflowed the fiber's 8 MiB in the planner, whose frames held many plan nodes by value: 7,080 bytes
in `plan_join`. With the operation of a node on the heap, that frame is 2,424 bytes. Chains of
common tables are flat in the text but deep when they run, so the binder now adds a common table's
depth at each use, as it does for a view. The limit on relations was first 2,000; 1,990 semijoins
fitted in 8 MiB but not in 4, so it is 1,000, at which every nesting test passes in 4 MiB.

**Parsing was not the cost of a simple query.** In a profile of point reads with literals, parsing
was 5.5% of the writer's time and operator resolution 12.9%, because it tried every overload of `=`.
An exact match now returns at once; that gain was not measured alone.

## Result

`pgbench -M simple -c 1 -T 2` with a primary key read of `shipments`, alternating, at a load average
of 50 on 32 cores, so the noise is as large as any difference:

| Run | PostgreSQL 15, queries/s | Quorate |
|---|---|---|
| 1 | 19,710 | 26,615 |
| 2 | 24,092 | 18,611 |
| 3 | 11,781 | 16,354 |
