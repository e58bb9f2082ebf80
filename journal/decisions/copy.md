# COPY FROM as a buffered INSERT

## Problem

Loaders run several COPY statements into one table through different writers, with psql, and do not
retry. Such statements meet on the leaves at the edges of their key ranges, and a streamed COPY that
loses there can only report `40001`.

## Decision

An autocommit COPY buffers up to 64 MiB of raw input and then runs as a one-shot transaction. Raw
bytes are buffered rather than decoded rows, because a re-execution may see another schema, and a
decoded value takes 24 bytes. Larger input continues as an interactive transaction.

Each row goes through an ordinary plan of `INSERT ... VALUES ($1, ...)`. A dedicated loader on
`TableWriter` would have repeated the logic of defaults and check constraints. It was not built: the
profile below puts the executor's overhead at 4 % of the writer's CPU.

## Measurements

300,000 rows, 51 MB of text (bigint key, integer, numeric, timestamptz, 128 characters), psql's
`\copy`, alternating with PostgreSQL 15, fsync on for both. All six replicas ran on the same 32-core
machine, whose load average was about 40 from other work.

| Milliseconds | Quorate | PostgreSQL |
|---|---|---|
| `COPY FROM`, autocommit | 2237, 1398, 1287 | 667, 723, 816 |
| `COPY TO` | 352, 269, 288 | 282, 427, 472 |
| `COPY FROM` inside a transaction block, then its `COMMIT` | 4537 + 2106, 1888 + 1023, 1710 + 288 | 1007 + 32, 1254 + 8, 825 + 20 |

The goal was PostgreSQL's rate. `COPY TO` reaches it. `COPY FROM` on one writer reaches about half
of it. The writer's CPU samples during an autocommit load:

| Part | Share |
|---|---|
| Splitting lines and fields | 6 % |
| Converting fields to values, of which timestamps are 9 % | 15 % |
| The executor around the insert | 4 % |
| Encoding rows and inserting them into the tree | 20 % |
| Outside the statement: the commit, of which 22 % is sending to the replicas | 50 % |

A faster decoder could gain a fifth at most. The rest of the gap is the transfer of every row to six
replicas, which PostgreSQL does not perform in this comparison.

## Files as people save them

Of 70 rewritten forms of one CSV file, 34 gave the same rows.
29 were rejected with their line, such as another delimiter, empty lines and day-first dates. The
other 7 changed the content, for example by a space after the delimiter, which CSV treats as data.

## Ambiguous dates

COPY read `02/01/2027` month first, as PostgreSQL does, which silently misreads a day-first file whose
days are all 12 or less. Rejecting such dates everywhere would break statements that are valid in
PostgreSQL, so only COPY rejects them, and only while the session has not chosen an order.

"DateStyle was set" is the wrong test for a choice: drivers set it on connect (JDBC 42.5 sends
`ISO`, and a driver may add `MDY`). So a value without an order keeps the current one, and `MDY`
counts only from `SET`. `RESET` needed care, because the default and a chosen `MDY` print alike.
