# Open leads

These are suspicions of independent model testers, and have no script. Some may have been fixed with a
related bug. The confirmed open bugs are the [known issues](../README.md#known-issues).

## Leads at commit `9e4685c`

| Lead | Suspicion | Outcome |
|---|---|---|
| 1 | A replica serves an outdated page if it also lost the directory entry | Reproduced, and [partly fixed](bugs/lead-01-lost-checkpoint-file.md). [One read error](bugs/ingestion-read-error.md) caused the same, and is fixed |
| 2 | Damage in a WAL's last frame, or under a checkpoint, hides a loss | Reproduced and fixed: [the frame](bugs/lead-02-damaged-last-wal-frame.md), [the checkpoint](bugs/lead-02-damaged-checkpoint-hides-loss.md) |
| 3 | RocksDB 7.8.3 can delete a manifest or abort on a full disk; six damaged manifests need manual editing | The deletion is [fixed](bugs/lead-03-full-disk-deletes-files.md). The abort did not reproduce. The manual step remains |
| 4 | A process resumed from a memory snapshot repeats votes; a stopped clock breaks the 1 s bound | No recorded attempt. Both are documented limits |
| 5 | Variants of other bugs | Reproduced and fixed: [table rows](bugs/separator-survives-in-table.md), [index builds](bugs/merge-of-spilled-index-build.md), [a portal](bugs/suspended-portal-reads-two-snapshots.md), and [a moving snapshot](bugs/repeatable-read-snapshot-moves.md). A restore from an overwritten repository is [refused](bugs/admin-02-mixed-histories.md) |
| 6 | A null snapshot after `Writer::handle_sync_completion`; `disable_spilling` still spills | The first did not show, and seems to need message loss. The second is [fixed](bugs/other-14-savepoints-prevent-spilling.md) |
| 7 | One client exhausts a writer's memory or stalls it | Reproduced. [Scripts](bugs/simple-query-retains-every-plan.md) and [cursors](bugs/cursor-buffers-bypass-memory-limit.md) are fixed. Uncommitted pages, messages and the syntax tree of one statement are still outside `writer_work_mem_mb` |
| 8 | `bench check` of a restored 52 GB cluster did not end in 20 minutes | No recorded attempt |
| 9 | A repair during a partial partition takes a writer's quorum away | Reproduced, and [fixed](bugs/lead-09-repair-breaks-writer-quorum.md) |
| 10 | Repair and `remove-node` wait when under 30% of a disk is free | The same |
| 11 | With nine nodes, "restart any lost node" does not always resume writes | An [error of the manual](bugs/lead-11-restart-of-any-lost-node.md) |
| 12 | Writes stop after 1 GiB of log; other states need an operator | The first is fixed. The others are documented limits |
| 13 | A prepared `'today'` changes; `COPY` guesses the order of `020127`; small differences | The [first](bugs/lead-13-prepared-literal-changes.md) and [second](bugs/copy-compact-date.md) are fixed. Others are below |
| 14 | Early `72000`; transaction ids end after 64 forced restarts; timeouts on cold writers; unexplained stalls and memory growth | One early `72000` is reproduced, and [fixed](bugs/recent-snapshot-lost-in-partition.md). The timeouts did not show in one run. The rest has no recorded attempt |

## Seen, without a script

| Area | Observation |
|---|---|
| Clients | A writer once lost all its connections without exiting. |
| Clients | Under pauses, 4 of about 4,200 connections to a host list were reset instead of passed on |
| Schema | One insert got `23505` beside `RESTART WITH nextval + 1`, and not again in 1,500 restarts. Rotations of a small table on new connections needed over 100 attempts |
| Backups | `--verify-only` once disagreed with a restore after two clock steps. Twelve later restores agreed |
| Locks | With replay, a lock holder's `COMMIT` stalled for 1 to 3 s. `SELECT pg_advisory_xact_lock(id) FROM t` stalled for 3 to 7 s |
| Views | `COMMENT ON VIEW` fails a concurrent locking transaction that read the view. |
| Upgrades | An empty node beside a foreign `wal/` is reported as foreign too |
| Speed | With 8 MB caches, a fuzzer's commits exceeded 15 to 40 s at commit `9e4685c`. With 16 MB and overload, `verify --tables` took 99 s instead of 1 s |
| Speed | A multi-column `IN` on a `UNION ALL` view scans the branches if its subquery has `LIMIT`, grouping or a subquery |
| Speed | On 100,000 rows, these took over 5 s: `= ANY($1)` with 30,000 elements and no index, `EXISTS (...) OR ...`, and a sum to `UNBOUNDED FOLLOWING` |
| Speed | Contended one-shot transactions with a `CACHE 1` sequence make 380 commits/s, against 2,240 at `9e4685c`. Single TPC-C transactions took 2 to 7 s on a busy machine |
| Speed | A large one-shot upsert took 26 s, and 70 s beside schema changes. Under faults, two other requests took 30 s |
| Dumps | `pg_dump` of a cluster that was upgraded from 0.1.0 omits its `lc_ctype` of `C` |
| Speed | A writer that pauses for 1.5 s every 5.5 s, beside schema changes, stalled hot rows for 7 s |
| Locks | With 5 ms between zones and two replicas cut off, large `SERIALIZABLE` transactions lost 6 to 10 times |
| TLS | `add-node` refuses the `ca.key` of the second certificate in a `ca.crt` |
| Storage | A paused node logged `lack committed versions` without a disk fault |
| Schema | Under overlapping faults and with 1 MiB caches, one schema change got no answer for 40 s |
| Upgrades | One invalid view of 0.1.0 makes `pg_dump` fail. A `regnamespace` literal that names a dropped schema ends `verify --tables` |
| Clients | psql's `\da`, `\do`, `\dd`, `\dc`, `\dF` and `\sf`, JDBC's `getFunctions`, and `pg_dump -n '*'` fail with errors |
| Portals | Execute in a failed block gives `34000` instead of `25P02`. The side effects of a `WITH HOLD` cursor precede deferred foreign key checks |
| Sequences | `setval(s, greatest(currval(s), max(id)))` can get `0A000` |
| Backups | If `ALTER DOMAIN` makes a view's composite literal or a cast in a `CHECK` invalid, a logical restore loads every row but reports that statement |
| Portals | `FETCH` from a bound but unexecuted `RETURNING` portal is described as `NoData`, or gets `0A000` |
| Temporary tables | `DISCARD TEMP` succeeds with a pending deferred foreign key check, where PostgreSQL gives `55006`. Updating 100,000 rows 100 times in one transaction gets `53200` |
| Temporary tables | With 2,000 of them, `SELECT 1` takes 4 to 11 ms. With any, a cursor that calls a function can get `0A000` after a write |
| Locks | One of 9,300 waiting transactions got `40001` without a fault. A `LOCK TABLE` that `ROLLBACK TO` has undone can still fail the commit |
| Speed | Beside bulk loads, deletes, index builds and faults, 2% of short inserts with a serial key got `40001`, and five took 20 s |
- Under `READ COMMITTED`, a cursor over a `STABLE` function that calls a volatile one gets `0A000` after any other statement.
- Beside concurrent creations and drops of slots, about 20% of the writing statements that create a `test_decoding` slot got `40001`, although the slot then existed.
- A read error in a log file about 10 s after the target once failed a `restore --verify-only` that damage to the same file did not fail.
- Defining custom settings takes quadratic time: 33 s for 20,000.
- Recreating any sequence gives `40001` to the next `pg_notify` or `pg_advisory_unlock` of a `READ COMMITTED` transaction that has written.
- About 0.4% of waiting transactions with an insert of a generated key got an unexplained `40001` under faults.
- With caches of 2 to 4 MB, large one-shot transactions took 24 s, and under faults got no answer for 60 s.
- `DISCARD SEQUENCES` seems to make a one-shot transaction interactive.
- With all disks at 0.7 s per write, a restarted writer commits nothing for 30 s. Bulk loads over a shared link of 300 Mbit/s end epochs.
- With waiting, a bulk insert with deferred keys takes three times as long as in 0.4.0. A fetch or `COPY TO` whose volatile function reads a changed row gets `40001`.
- With waiting, a one-shot `UPDATE` skips values of a `CYCLE` sequence. Senders of notifications that take 1.2 s run serially.
- Of two concurrent `force-restart` commands, one can wait 60 s. `cluster verify` took over 100 s on 4,096 nearly empty segments.
- A `READ COMMITTED` client that retries, and meanwhile waits for its own write on another connection, stalled for over a minute. Its idle time seems to double each reservation.
- `WaitingScheduleSearchTest` once rejected a schedule of seed 200 on an overloaded machine. By hand, PostgreSQL allows the printed order, and a second run passed.
- With waiting, an autocommit function with 300,000 reads becomes a large transaction, and gets `40001`. `BEGIN; NOTIFY; SET TRANSACTION` gives `25001`.
- A logical restore can attach another one of several identical foreign keys of a partition.
- PostgreSQL rejects the dump of an identity sequence whose bounds or position exceed the type of its column.
- With two publications of different partition roots, a `TRUNCATE` of a middle table was once sent where PostgreSQL sends nothing.
- With 2,000 partitions, `pg_dump -s` took 15 s and `TRUNCATE` 5 s on a busy machine.
- A migration that changes the schema and inserts into a busy table lost 20 of 20 attempts on new connections.
- `CREATE OR REPLACE VIEW` accepts a change of a column's collation that PostgreSQL rejects.
- A writer with a link delay of 600 to 950 ms kept other writers' schema changes or waiting sessions from succeeding for 8 to 11 s.
- A `COPY` of 60 million escapes once ended the writer's epoch. `LineReader::find_line_end` does not yield.
- `RENAME` or `DETACH` gets `55006` with pending deferred triggers.
- `greatest` compares `regproc` values by name.
- An index on a cast of `float8` to `text` gets `42P17`.
- `information_schema.tables` lists tables on which the role has no privilege.
- Two fuzzer runs left orphans, with `BEFORE` triggers that can override a foreign key's action. They were not replayed on PostgreSQL.
- With 19,500 table versions of 0.4.0, a lagging consumer's poll of its slot takes 1.6 s.
- After a salvage, `setval(s, greatest(last_value, max(id)))` exhausts a short sequence.
- The default of a parameter accepts a `regproc` that does not exist.
- Two cycles in one recorded history: a transaction that did not wait passed a waiting session's row lock, and rolled back without `40001`. They were classified from the record only.

## From reading the code

- A schema statement whose caught error is a violated constraint counts as no table lock.
- In one of 160 random histories, the feed seemed to deliver a row of a dropped publication after its name was reused.
- The holder of `LOCK ... IN ACCESS SHARE MODE` gets `40001` after a `COMMENT` or the renaming of an index, which PostgreSQL allows.
- A transaction that adds a constraint, drops it and then drops its column can discard a concurrent value that violates it.
- Under `READ COMMITTED`, `ALTER VIEW ... OWNER TO` fails no reader of the view, and `LOCK TABLE ONLY` of a partitioned table no insert that names a partition.
- With 9,000 sessions that read old snapshots at once, half got `57P03` on a healthy cluster. That was seen once.
- A restart of a sequence misses an open insert of a value that its client had fetched before, unless a default, trigger or lock ties the table to it.
- The bodies of temporary functions count towards no memory limit, nor does the sum of all sessions' prepared statements.
- A transaction that never commits disarms no guard, and neither does a waiting session beside a holder that does not wait.
- Pages that release 0.4.0 copied have no page bound (D7), and the bound ignores an unchosen entry at the same index.
- An upgrade from 0.1.0 needs `force-restart` if two replicas lag and two WALs were truncated after their checkpoints.
- Three storage nodes that stopped at different membership versions may [wait for each other](bugs/stale-nodes-wait-for-each-other.md).
- Thousands of waiters that each hold another lock read the whole lock table every `deadlock_timeout`.
- A copied repository shares the original's archive hold, so a stopped archiver of one can get a reported gap.
- A backup's pages pass through one machine. The refusal of an S3 server that ignores conditional writes has no test.
- Beside commits, a repair writes 2 to 5 bytes per byte. Keeping the redo of uncopied ranges under another key prefix could end that ([trials](decisions/repair-speed.md#write-amplification-beside-commits)).
- A batch of `large-application` is a frame to nearly every storage node. [The large run](decisions/large-run.md) lists three designs.
- `bench check` has not run to its end on a restored large database. It read at least 1.7 times the pages, for an unconfirmed reason.
- With 240 storage nodes, a writer sends 7,200 frames a second when idle and 43,000 under load. Some bookings then took 18 s, for an unknown reason.
- The busiest writer sends 21 KB per commit of `large-application`, also on cached data.
- An index build uses one writer, merges on one thread, and reads its table twice. Loads of random keys run at half of PostgreSQL's speed.
- Every node connects to every other, at 0.2 MB per peer.
- `cluster status` reports saturated nodes as down after 1.2 s.
- Foreign key validation and `verify --tables` restart their table after a writer's death.
- [The committer](decisions/committer.md) and [service traffic](decisions/services-tail.md) have the next design for each missed speed target.
- With the one default SQL thread of a small machine, sysbench reads run at a quarter of PostgreSQL's speed.
- In two fault runs with waiting sessions, 14 and 31 transactions took over 6 s. The same seeds did not repeat it.
- A step of a restore has a timeout of 5 minutes, so it needs about 1 to 3 MB/s. Two scan timeouts of 160 s can end a backup.
- A dependency passes the check of a cold start if the shorter log has an unchosen entry of an earlier epoch at its index, or if
  only a late retired node holds the dependent entry.
- After a declared rollback, a node that first meets a discarded disk which has excluded it refuses all peers until it
  restarts without its `generations` file.
- After read errors on all replicas, the nodes need a restart. A running node could try its unreadable files again.
- The archiver and `force-restart` do not read the cold logs. A page copy still scans every segment of its node, and a node with
  64 unfilled gaps stops voting.
- With more than six nodes, a returning node reads up to `log_retention_mb` before it votes.
- A load of random keys into an uncached sharded index does not overlap its page fetches.
- The reservation of a lost lock guard's leaf has no test, because its only symptom is a stall.
- `COPY` into a partitioned table does not prefetch the partitions' unique keys, and `ATTACH` scans even if a `CHECK` implies the bounds.
- psql's `\dd`, `\dO` and `\db+` fail with `0A000`.

## Tests

- No test fills the disk of a writer's temporary files.
- The simulator never exercises a foreign forced restart.
- With the settings of `reads_fail_while_all_replicas_catch_up.py`, the second zone had no gap after missing 40 to 70 MB, so that script may miss its trigger. `stalled_complete_replicas_block_gap_reads.py` checks that both zones have one.
- No seed reaches the spare sequence ranges, because their thresholds are not drawn.
- `ProtectedReadTest.FindsTheWriteOfASessionThatHasPassedATableLock` also passes without `declare_table_lock`.
- No test notices if `SyncPoints::request_point` shares the sync point of an earlier round.
- The promise check lacks notifications and the change feed.
- `--cache-lag-ms` delays reads by only about 5 ms, because a writer then follows the log replicas. Tests with it are weaker than they seem.
- The page oracle unites the horizons of all writers, so under faults it can miss a needless `72000` of one of them.
- The model lacks a repair beside a failed move. `restore --verify-only` does not read the catalog.
- `WorkloadTest.ApplicationMixesKeepTheInvariants` and `CrashTest.AcknowledgedCommitsSurviveSigkillOfEveryProcess` each failed once, and the output was not kept. They then passed 61 and 50 repetitions.
- Cluster tests fail if every node stalls for seconds. Eight did in three runs, once with 20% of the CPU time stolen
  by the host. The cause of those stalls was not established; see [the test failures](decisions/tests-that-failed-under-asan.md).
