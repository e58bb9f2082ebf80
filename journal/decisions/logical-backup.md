# Logical backup format

## Problem

A backup has to be consistent under load, detect damage, and bring back everything that a user
created. `pg_dump` does not work against Quorate's catalog.

## Options

Only the last one was built at the time. The first [followed later](backup.md), for large volumes.

| Option | Why not |
|---|---|
| Copy pages from the storage nodes | Ties a backup to the page format and the segment count, and needs a second way to create a volume |
| Copy the encoded catalog objects, and rows by `COPY` | Ties a backup to the catalog format, so it could not carry data across a format change |
| Generate SQL in the client from `pg_catalog` | `pg_catalog` lacks password verifiers, sequence counters, and which columns a view can see |
| Generate SQL in the server, and copy rows as text | Chosen |

Text was preferred to binary `COPY` because a binary `regclass` is an OID, which a restore changes,
and because a text stream can be cut after any row. Binary was not measured.

## What plain SQL could not express

- A view does not see columns that were added after it. Recreating `SELECT *` would widen it, and an
  unqualified name could become ambiguous. Hence the view option `visible_columns`.
- An identity sequence keeps its name when its table is renamed. Hence `SEQUENCE NAME`.
- `pg_get_indexdef` omitted `shard_by_writer`.

The round trip test also found that `COPY FROM` rejected the empty lines of a table without columns.
`COPY FROM` skips a byte order mark, and `COPY TO` escapes one only in its first row, so a restore
sends a header line before each part.

## Measurements

Three writers and six storage nodes on a 32-core machine that other work kept at a load average of
40 to 60, so these show only rough proportions.

Restore of 2,544,161 rows (252 MB, freight at scale 20 with three more indexes), alternating:

| Connections | Until the rows are loaded | Total | Peak memory of the command |
|---|---|---|---|
| 1 | 15.5 s, 13.1 s | 34.3 s, 30.3 s | 48 MB |
| 6 | 8.5 s, 11.3 s | 26.3 s, 31.1 s | 85 MB |

Index builds take 17 to 20 s either way: the indexes of one table are built one after the other, on
one writer.

Backup of scale 10 (110 MB) in 1.8 to 3.8 s, beside 2,000 transactions a second, alternating:

| | p50 | p99 |
|---|---|---|
| Without a backup | 2.8, 10.4, 3.4 ms | 11, 56, 12 ms |
| During a backup | 5.6, 7.4, 4.0 ms | 38, 81, 50 ms |

The first backup of scale 20, just after its load and with 256 MiB caches, took 13.6 s with 43 MB of
memory. The load beside it fell behind, to 1,630 a second and a p99 of 2.4 s. That run had no control,
and its cause was not found.
