# Open leads

These are suspicions of independent model testers, and have no script. Some may have been fixed with a
related bug. The confirmed open bugs are the README's [known issues](../README.md#known-issues).

## Leads at commit `9e4685c`

| Lead | Suspicion | Outcome |
|---|---|---|
| 1 | A replica serves an outdated page if it also lost the directory entry | Reproduced, and [partly fixed](lead-01-lost-checkpoint-file.md). [One read error](new-ingestion-read-error.md) caused the same, and is fixed |
| 2 | Damage in a WAL's last frame, or under a checkpoint, hides a loss | The frame: reproduced, and [fixed](lead-02-damaged-last-wal-frame.md). The checkpoint: not tried |
| 3 | RocksDB 7.8.3 can delete a manifest or abort on a full disk; six damaged manifests need manual editing | The deletion is [fixed](lead-03-full-disk-deletes-files.md). The abort did not reproduce. The manual step remains |
| 4 | A process resumed from a memory snapshot repeats votes; a stopped clock breaks the 1 s bound | No recorded attempt. Both are documented limits |
| 5 | Variants of other bugs | Reproduced and fixed: [table rows](new-separator-survives-in-table.md), [index builds](new-merge-of-spilled-index-build.md), [a portal](new-suspended-portal-reads-two-snapshots.md), and [a moving snapshot](new-repeatable-read-snapshot-moves.md). Not tried: a successful restore from an overwritten repository |
| 6 | A null snapshot after `Writer::handle_sync_completion`; `disable_spilling` still spills | The first did not show, and seems to need message loss. The second is [fixed](other-14-savepoints-prevent-spilling.md) |
| 7 | One client exhausts a writer's memory or stalls it | Reproduced. [Scripts](new-simple-query-retains-every-plan.md) and [cursors](new-cursor-buffers-bypass-memory-limit.md) are fixed. Uncommitted pages, messages and the syntax tree of one statement are still outside `writer_work_mem_mb` |
| 8 | `bench check` of a restored 52 GB cluster did not end in 20 minutes | No recorded attempt |
| 9 | A repair during a partial partition takes a writer's quorum away | Reproduced, and [fixed](lead-09-repair-breaks-writer-quorum.md) |
| 10 | Repair and `remove-node` wait when under 30% of a disk is free | The same |
| 11 | With nine nodes, "restart any lost node" does not always resume writes | An [error of the manual](lead-11-restart-of-any-lost-node.md) |
| 12 | Writes stop after 1 GiB of log; other states need an operator | Documented limits |
| 13 | A prepared `'today'` changes; `COPY` guesses the order of `020127`; small differences | The [first](lead-13-prepared-literal-changes.md) and [second](new-copy-compact-date.md) are fixed. Others are below |
| 14 | Early `72000`; transaction ids end after 64 forced restarts; timeouts on cold writers; unexplained stalls and memory growth | One early `72000` is reproduced, and [fixed](new-recent-snapshot-lost-in-partition.md). The timeouts did not show in one run. The rest has no recorded attempt |

## Seen, without a script

| Area | Observation |
|---|---|
| Queries | `UPDATE ... SET pos = pos - 1` gets `23505`, depending on the scan order. `substring(x FOR $1)` gets `42601` |
| Queries | A filter on a computed column of a `SKIP LOCKED` subquery locks every row. PostgreSQL locks one |
| Queries | On a lagging writer, an error while a `SELECT` streams its rows is not confirmed: a batch with a locking view got `22012`, not `40001` |
| Portals | A bound, unfetched query with a volatile function over `pg_catalog` sees later schema changes of its transaction |
| Schema | A `timestamp(0)` default stays rounded after the column is widened. A type change from `int` to `float8` fails if a constraint has `x % bigint_column` |
| Schema | `DROP CONSTRAINT` and `TRUNCATE` are accepted while deferred checks are pending. `DROP TYPE ... CASCADE` gets `2BP01` if a default names the type |
| Locks | A holder of eight `NOWAIT` rows, beside plain lockers, committed 3 of 51 attempts |
| Speed | With 8 MB caches, a fuzzer's commits exceeded 15 to 40 s at commit `9e4685c`. With 16 MB and overload, `verify --tables` took 99 s instead of 1 s |
| Speed | A multi-column `IN` on a `UNION ALL` view scans the branches if its subquery has `LIMIT`, grouping or a subquery |
| Speed | On 100,000 rows, these took over 5 s: `= ANY($1)` with 30,000 elements and no index, `EXISTS (...) OR ...`, and a sum to `UNBOUNDED FOLLOWING` |
| Speed | Contended one-shot transactions with a `CACHE 1` sequence make 380 commits/s, against 2,240 at `9e4685c`. Single TPC-C transactions took 2 to 7 s on a busy machine |
| Dumps | A logical backup of 0.1.0 with a table named `pg_locks` did not restore. Nor did a dump after `ALTER SEQUENCE ... AS bigint` on an integer identity column |
| Dumps | `pg_dump` refuses a `NATURAL JOIN` view of tables outside `public` after `ADD COLUMN` |
| Queries | `CREATE TABLE AS SELECT $1` fails with `42P02` |
| Status | `cluster status` said "no write quorum" during a partial partition, while commits succeeded |
| Upgrades | Two truncated WALs beside two lagging replicas need an operator at the upgrade. `9e4685c` starts |
| Portals | `COMMENT ON TABLE` makes the fetch of a deferred portal fail with `0A000` |
| Locks | A checker reported two cases of a plain lock followed by a named `FOR SHARE`. They were not analysed |
| Clocks | A writer that started 9 s ahead moved another writer's time |
| Upgrades | The package still has version 0.1.0 |

## From reading the code

- Unchosen markers in an old `EpochStartsRecord` were not checked.
- A batch of `SELECT`s that reads a table, and then writes through `setval` or a locking view, can get `40001` without a rival.
- A job that `SKIP LOCKED` has claimed does not protect a later search of its table against a `FOR SHARE` or a foreign key check.
- With three archives, an abandoned hold might shorten the retention of a running archiver.
- The keys of one index share 16,384 markers, so a child insert can get a needless `40001`.
- Under `READ COMMITTED` after a write, a timeout just after a slow grant might keep a session lock.
- Erasing a large segment might look like a stalled disk. An archiver with an old cluster file might get a gap.

## Tests

- `BulkPlacementTest.LoadersOnThreeWriters*` exceeds its counts of attempts with 6 of the seeds 0 to 59. Every batch commits,
  and its default seed passes. See [bulk loading](bulk-loading.md).
- A constant `--cache-lag-ms` gave only about 5 ms of visible lag on an idle cluster, so tests with it may be weaker than they seem.
- No run has reached the `72000` of a snapshot, or the archive gap, that follows 30 minutes.
