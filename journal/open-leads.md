# Open leads

These are suspicions of independent model testers, and have no script. Some may have been fixed with a
related bug. The confirmed open bugs are the README's [known issues](../README.md#known-issues).

## Leads at commit `9e4685c`

| Lead | Suspicion | Outcome |
|---|---|---|
| 1 | A replica serves an outdated page if it also lost the directory entry | Reproduced, and [partly fixed](lead-01-lost-checkpoint-file.md). [One read error](new-ingestion-read-error.md) caused the same, and is fixed |
| 2 | Damage in a WAL's last frame, or under a checkpoint, hides a loss | The frame: reproduced, and [open](lead-02-damaged-last-wal-frame.md). The checkpoint: not tried |
| 3 | RocksDB 7.8.3 can delete a manifest or abort on a full disk; six damaged manifests need manual editing | Open. An injected `ENOSPC` once aborted a node in RocksDB's `filename.cc` |
| 4 | A process resumed from a memory snapshot repeats votes; a stopped clock breaks the 1 s bound | No recorded attempt. Both are documented limits |
| 5 | Variants of other bugs | Reproduced and fixed: [table rows](new-separator-survives-in-table.md), [index builds](new-merge-of-spilled-index-build.md), [a portal](new-suspended-portal-reads-two-snapshots.md), and most of [a moving snapshot](new-repeatable-read-snapshot-moves.md). Not tried: a successful restore from an overwritten repository |
| 6 | A null snapshot after `Writer::handle_sync_completion`; `disable_spilling` still spills | The first did not show, and seems to need message loss. The second is [fixed](other-14-savepoints-prevent-spilling.md) |
| 7 | One client exhausts a writer's memory or stalls it | Reproduced. [Scripts](new-simple-query-retains-every-plan.md) and [cursors](new-cursor-buffers-bypass-memory-limit.md) are partly fixed. Uncommitted pages and messages are still outside `writer_work_mem_mb` |
| 8 | `bench check` of a restored 52 GB cluster did not end in 20 minutes | No recorded attempt |
| 9 | A repair during a partial partition takes a writer's quorum away | No recorded attempt. It is a documented limit |
| 10 | Repair and `remove-node` wait when under 30% of a disk is free | The same |
| 11 | With nine nodes, "restart any lost node" does not always resume writes | Open; seen once |
| 12 | Writes stop after 1 GiB of log; other states need an operator | Documented limits |
| 13 | A prepared `'today'` changes; `COPY` guesses the order of `020127`; small differences | The [first](lead-13-prepared-literal-changes.md) and [second](new-copy-compact-date.md) are fixed. Others are below |
| 14 | Early `72000`; transaction ids end after 64 forced restarts; timeouts on cold writers; unexplained stalls and memory growth | One early `72000` is reproduced, and [open](new-recent-snapshot-lost-in-partition.md). The timeouts did not show in one run. The rest has no recorded attempt |

## Seen, without a script

| Area | Observation |
|---|---|
| Privileges | `RETURNING 1` requires `SELECT`, and `ON CONFLICT (k) DO NOTHING` does not. PostgreSQL does the opposite |
| Queries | Volatile `FROM` functions and common tables are evaluated again in correlated subqueries, and such functions also in recursive queries |
| Queries | `JOIN ... USING` of `1` and `1.00` returns `1`. `GROUPING SETS ((g::bigint), (g))` has one key |
| Queries | `10 / (x - 2) > 1 AND x <> 2` fails, and PostgreSQL answers it. `UPDATE ... SET pos = pos - 1` gets `23505`, depending on the scan order |
| Sessions | `DISCARD ALL` is accepted inside a multi-statement query. `statement_timestamp()` does not advance within a pipeline |
| Speed | 30,000 pairs of `PREPARE` and `EXECUTE` took 144 s. With 8 MB caches, a fuzzer's commits exceeded 15 to 40 s at commit `9e4685c` |
| Speed | A multi-column `IN` on a `UNION ALL` view scans the branches if its subquery has `LIMIT`, grouping or a subquery |
| Speed | In one run each after the fixes, contended one-shot transactions with a `CACHE 1` sequence were six times slower, and replay on a hot row got three times more `40001` |
| Retries | A session advisory lock before `BEGIN` starved the retries in one run, also at commit `9e4685c` |
| Shutdown | A cancel and then SIGTERM once closed an undecided large commit without `08007` |
| Dumps | `pg_dump` refuses the view `SELECT * FROM public.t UNION ALL TABLE t` after `ADD COLUMN`. Three dumps with `regclass` literals did not restore |
| Upgrades | A dangling `nextval` from 0.1.0 aborts `cluster verify --tables`. The package still has version 0.1.0 |

## From reading the code

- Only the first address of a host name is tried.
- Damage to a manifest just after a repair might undo the repair. One attempt passed.
- `detach_recovered_tables` after a page rollback, and unchosen markers in an old `EpochStartsRecord`, were not checked.
- The refusal of a salvage whose log cannot go back has no test.
- `Runner::submit` can answer `57P03` for a committed attempt whose predecessor has an unknown outcome.
- `setval(s, nextval(s) + n)` might move a sequence behind another connection's range.
- `setval` after a table read, or inside `COPY`, might store a stale value.
- A crash just after the removal of an unreadable WAL file might leave a rolled-back log that counts as intact.
- A node without its WAL adopts a forced restart from one foreign disk.
- Files that a repair imports have no checkpoint number, so their silent loss is not detected.
- Key markers of different tables can collide.

## Tests

- `BulkPlacementTest.LoadersOnThreeWriters*` fails with 2 to 4 of the seeds 0 to 9. Its default seed passes.
- `TableRemovalTest.BareRemovalCommitsDespiteAWriteBeforeEachCommit` hung until its hook got a pause of 10 ms.
  That may hide an unbounded retry loop.
- Most changes that relaxed fault tests before commit `9e4685c` have not been reviewed again.
