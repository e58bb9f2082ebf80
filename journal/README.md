# Journal

Each decision has its problem, the options with their numbers, and what failed. The figures are those of its time;
[benchmarks](../docs/benchmarks.md) has the current ones. [`bugs/`](bugs) has one file for each bug, named after its effect,
[open bugs](open-bugs.md) lists those without a fix, and [open leads](open-leads.md) what is only suspected.

## Commit path

| Decision | Status |
|---|---|
| [The commit path](decisions/commit-path.md) | In use |
| [Votes in memory, redo in the log entry](decisions/votes-in-memory.md) | In use |
| [Collecting a pipeline before executing it](decisions/pipeline-batching.md) | In use |
| [Pacing a loaded writer's batches](decisions/batch-pacing.md) | In use |
| [Frames per commit](decisions/network-frames.md) | In use |
| [What limits a cluster on a network](decisions/network-limits.md) | Findings on an earlier build |
| [Cascading aborts](decisions/cascades.md) | Extended by emptied records |
| [A lost vote should abort only true dependents](decisions/emptied-records.md) | In use |
| [A committer without the writer's lock](decisions/committer.md) | In part. The lock's holder submits for other threads |
| [The slowest 1% of service traffic](decisions/services-tail.md) | Findings, and the next design for each missed target |
| [The latency of interactive transactions](decisions/interactive-latency.md) | In use |
| [Skipping logs in sync_logs](decisions/skipped-logs.md) | In use |
| [One writer on many threads](decisions/writer-threads.md) | In use |
| [Socket I/O and TLS off the event loop](decisions/io-threads.md) | In use |
| [The event loop, fibers and sockets](decisions/event-loop.md) | In use |
| [Opening thousands of TLS connections](decisions/connection-bursts.md) | In use |
| [Keeping one client's work from delaying the others](decisions/interference.md) | In use |
| [CPU time of a writer's thread per transaction](decisions/session-cache-misses.md) | In use |
| [Profile-guided optimization](decisions/profile-guided-optimization.md) | In use |

## Transactions and contention

| Decision | Status |
|---|---|
| [Buffering interactive transactions by row](decisions/row-placement.md) | In use |
| [Row version stamps](decisions/row-stamps.md) | In use |
| [A snapshot for each statement under `READ COMMITTED`](decisions/read-committed.md) | In use |
| [Writes on current data, and READ COMMITTED](decisions/current-writes.md) | Its `READ COMMITTED` is replaced |
| [Pending commits in a snapshot](decisions/pending-commits.md) | In use |
| [The length of a turn](decisions/turns.md) | In use |
| [What a turn covers](decisions/turn-scope.md) | Extended by the opening statement |
| [Turns that start at the opening statement](decisions/opening-statement.md) | In use |
| [The tail of `services`, and the order of turns](decisions/turn-order.md) | In use |
| [Waiting for rows](decisions/waiting.md) | In use, by opt-in |
| [Waiting for open transactions](decisions/open-writes.md) | Removed |
| [Contention splits](decisions/contention-splits.md) | In use |
| [Indexes on time](decisions/sharded-indexes.md) | Extended by shard markers |
| [Deleting from another writer's shard](decisions/shard-markers.md) | In use |
| [Named locks](decisions/named-locks.md) | In use |
| [What a re-execution repeats](decisions/replay-state.md) | In use |
| [Transaction ids](decisions/transaction-ids.md) | In use |
| [Only column defaults use an outdated sequence range](decisions/explicit-nextval.md) | In use |
| [The backlog of new connections and new databases](decisions/new-connections.md) | In use; a new database still starts with one |
| [Loading one indexed table from many connections](decisions/bulk-loading.md) | In use |
| [Freeing spilled pages](decisions/spilled-pages.md) | In use |
| [Contention and the design's trade-offs](decisions/trade-offs.md) | Findings on an earlier build |

## Storage and recovery

| Decision | Status |
|---|---|
| [Pages as mergeable histories](decisions/page-store.md) | In use |
| [Page versions that share their cells](decisions/page-versions.md) | In use |
| [Searching a page](decisions/page-search.md) | In use |
| [Damaged and forgetful page stores](decisions/page-damage.md) | In use |
| [The storage nodes' CPU time](decisions/storage-cpu.md) | In use |
| [How the WAL reaches the disk](decisions/wal-write-mode.md) | In use |
| [A p99 of hundreds of milliseconds on a half-idle machine](decisions/disk-interrupts.md) | Findings on an earlier build |
| [RocksDB settings](decisions/rocksdb-settings.md) | In use |
| [Known RocksDB bugs](decisions/rocksdb-audit.md) | Findings on an earlier build |
| [Restarting a log without trusting time](decisions/restart.md) | In use |
| [Latency after a failure](decisions/failover.md) | In use |
| [Partial partitions](decisions/partial-partitions.md) | In use |
| [Snapshots of silent writers](decisions/silent-writers.md) | In use |
| [Messages that outgrew a frame](decisions/log-copy-size.md) | In use |
| [Commits during long outages and repairs](decisions/long-outages.md) | In use |
| [Repair at the disk's speed](decisions/repair-speed.md) | In use |
| [Changing the membership](decisions/membership.md) | In use |
| [Moving a replica without lowering fault tolerance](decisions/membership-handover.md) | In use |
| [A node quarantines the replicas that a membership releases](decisions/replica-quarantine.md) | In use |
| [A rollback to copies is declared with `force-restart`](decisions/declared-rollback.md) | In use |
| [Page backups and the log archive](decisions/backup.md) | In use |
| [Logical backup format](decisions/logical-backup.md) | In use |
| [Released formats and the node handshake](decisions/upgrades.md) | In use |

## Tests and measurements

| Decision | Status |
|---|---|
| [The simulator](decisions/simulator.md) | In use |
| [SQL on the production engine in tests](decisions/sql-simulation.md) | In use |
| [Model checking the protocol](decisions/protocol-model.md) | In use |
| [Model checking membership change](decisions/membership-model.md) | In use |
| [The promise check](decisions/promise-check.md) | In use |
| [The baseline](decisions/baseline.md) | Findings on an earlier build |
| [Measuring against peers](decisions/peers.md) | Findings on an earlier build |
| [Every interface against PostgreSQL](decisions/interfaces.md) | Findings on an earlier build |
| [Power loss and throughput on separate machines](decisions/separate-machines.md) | Findings on an earlier build |
| [Loading and serving 200 and 500 GB](decisions/large-run.md) | Findings |
| [An independent review](decisions/review.md) | Findings on an earlier build |
| [Review of the fault tests that were relaxed before commit `9e4685c`](decisions/review-of-relaxed-tests.md) | Findings on an earlier build |
| [Four cluster tests failed in one run under ASan](decisions/tests-that-failed-under-asan.md) | Findings on an earlier build |
| [The simulator reported the collection of versions that no snapshot needed](decisions/page-oracle-ignored-listed-snapshots.md) | In use |

## SQL

| Decision | Status |
|---|---|
| [COPY FROM as a buffered INSERT](decisions/copy.md) | In use |
| [A cursor refuses a row that it could only compute early](decisions/cursors-refuse-early-rows.md) | In use |
| [Large statements and values](decisions/large-statements.md) | In use |
| [Indexing, verifying and loading large tables](decisions/large-tables.md) | In use |
| [Schemas, sizes and statement statistics](decisions/namespaces.md) | In use |
| [pg_dump and pg_restore](decisions/pg-dump.md) | In use |
| [Queries that scanned a whole table](decisions/planner-gaps.md) | In use |
| [Partitioning](decisions/partitioning.md) | In use |
| [The change feed](decisions/change-feed.md) | In use |
| [`LISTEN`, `NOTIFY` and `LOCK TABLE`](decisions/notifications.md) | In use |
| [Temporary tables](decisions/temporary-tables.md) | In use |
| [Nested statements and PL/pgSQL](decisions/plpgsql.md) | In use |
| [Sharing plans between unprepared statements](decisions/query-templates.md) | In use |
| [Choosing indexes and join methods at run time](decisions/run-time-plan-choices.md) | In use |
| [Schema changes without locks](decisions/schema-changes.md) | In use |
| [Session activity](decisions/session-activity.md) | In use |
| [A claim is evaluated once for each driving row](decisions/single-evaluation.md) | In use |
| [Statements within a memory limit](decisions/spilling.md) | In use |
| [Matching PostgreSQL where the design differs](decisions/sql-compatibility.md) | In use |
| [The planner and executor](decisions/sql-executor.md) | In use |
| [Reading libpg_query's parse tree](decisions/sql-parser.md) | In use |
| [The writes of one statement](decisions/statement-writes.md) | In use |
| [Views, defaults and constraints stored as SQL](decisions/stored-sql.md) | In use |
| [Unicode case](decisions/unicode-case.md) | In use |
| [Domains, composite types and the catalog format](decisions/user-types.md) | In use |
| [The representation of SQL values](decisions/value-representation.md) | In use |
| [Views as security barriers](decisions/view-barriers.md) | In use |
