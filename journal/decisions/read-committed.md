# A snapshot for each statement under `READ COMMITTED`

## In use: no plain reads

The markers below had to list every wait of PostgreSQL, and each review found more. A worker cannot know of a statement that has sent nothing, so without
locks or messages it must assume that someone waits. "A plain read fails no commit" is therefore withdrawn, for two rules (W15) that an independent model reviewer proposed:

- The commit validates every read after the first write or lock.
- No result of such a statement is complete until it is confirmed. A query waits for a sync point and moves there, or fails at once if an earlier read has changed.
  If the snapshot cannot move, the statement's reads are compared with that point.

Four details were added while building them:

| Detail | Reason |
|---|---|
| Validation starts after the first statement that has written a row, or asked for a lock or a change of a permanent table | Until then nobody waits in PostgreSQL. Starting at `CREATE TEMP TABLE ... AS` failed a second copy of a changed table |
| The statements of one batch, and nested ones, share a point for 20 ms | All arrived before it. A round trip each would dominate `executemany` and row triggers |
| An open cursor logs the rest of its range anew after a comparison | A fetch would otherwise be unchecked, or compare every earlier read again |
| Under replay, a conflict only keeps the snapshot, and a positive row count is not confirmed | An error before the commit prevents the replay |

`PlainReads`, `SharedLockMarkers` and the stale queries of `SyncPolicy` are deleted. Old markers stay in their trees, unused. These tests required the old mechanism, and were replaced:

| Test | Replacement |
|---|---|
| `PlainReadsSeeLaterCommitsAndFailNoCommit`, `StaleReadFailsOnceAndThenSynchronizes` | `QueryAfterAWriteSeesEachAcknowledgedCommit`, `ChangeOfAnEarlierReadFailsTheNextStatement` |
| `ReadAfterAnInsertWithAGeneratedKeyIsPlain` | `ReadAfterAnInsertWithAGeneratedKeyIsValidated` |
| `LaterCommitMayChangeTheResult` | `LaterChangeOfTheResultFailsTheCommit` |
| `FirstRollbackFailsIfItsWriteHasPassedAnOutdatedRead`, `FirstRollbackFailsAfterACommitWithAnOutdatedRead` | `ReadIsValidatedWhileARivalHasYetToRollBack` |
| `FirstRollbackSucceedsIfPostgresAllowsItsResults`, `FirstRollbackSucceedsAfterACommitWithACurrentRead` | `CurrentReadCommitsBesideAWriteThatIsRolledBack` |
| `LargeUpdateCommitsBesideAnInsertOutsideItsRange` | `LargeUpdateCommitsByItsRetryBesideAnInsertOutsideItsRange`, and beside steady inserts `large_update_after_write_commits_beside_inserts.py` |

### Schedules of three sessions

`ReadCommittedScheduleTest` and `WaitingScheduleSearchTest` search for an order in which PostgreSQL gives the same results. The first found
[two bugs](../bugs/empty-insert-passes-truncate.md). After their fix, seeds 0 to 99 matched in 99,999 of 100,000 schedules. The other one, in seed 58, needs
PostgreSQL to pause a first `UPDATE` between its snapshot and its row lock. If no other order matches, the checker now arranges that with a trigger.
With that pause, it still rejects the nine seeds below if their two fixes are removed. The second test ran five seeds of 200.

Later seeds showed [a volatile query that counted as a write](../bugs/volatile-query-counts-as-write.md) and [an undone `ALTER TABLE`](../bugs/undone-alter-passes-open-reader.md). CI runs those seeds of the first test. After both fixes, seeds 0 to 338 had seven mismatches in 339,000 schedules: 49, 58, 83, 137, 208, 222 and 308. Each matches with the pause.
With it, seeds 400 to 684 had none in 285,000.
Of seeds 0 to 33 of the second, only 18 failed, on [the freeze of a dropped table](../bugs/freeze-of-dropped-table-fails-waiting-session.md). CI runs its seed 0.
After that fix, seeds 34 to 330 ran once each, on three successive builds, and 293 of 297 passed. Three failed on [a first attempt of another fix](../bugs/late-retry-of-migration-is-not-recorded.md), and passed
with its final form. Seed 200 failed once, and is an [open lead](../open-leads.md).

The checker has these exemptions:

- A transaction that gets `40001` or `40P01` does not count. `WaitingScheduleSearchTest` fails on `40001`, unless the statement is a table lock or schema change, or one has succeeded in that schedule.
- A rollback, and the commit of a transaction without writes, may precede an acknowledged commit.
- Once a table lock or schema change has succeeded, so may a statement that follows a write and is rolled back. Its transaction keeps the snapshot, and notices a conflict only at a commit.
- `23514` at `COMMIT` counts as a conflict only for the client whose `ADD CHECK` has succeeded and was not undone. PostgreSQL reports it at the `ALTER TABLE`.
- At most one session locks or alters a table, and it [does not disconnect](../bugs/rolled-back-lock-holder-passes-reader.md).

### Cost

Commit `ee17a597`, which has these rules and the other fixes of that time, alternated three times with release 0.4.0 on an idle machine with 32 cores. The cluster had six
writers and `--zone-rtt-ms 1`. Each run was `quorate bench run --clients 900 --warmup 3 --seconds 10` on `--scale 20`. The profile was not recorded again. The second run of `ee17a597` waited most for the host's CPUs.

| Mix | | Release 0.4.0 | `ee17a597` |
|---|---|---|---|
| `services` at 8,000/s | p50 ms | 11.3; 11.0; 11.2 | 17.9; 18.7; 18.3 |
| | p99 ms | 25; 21; 23 | 40; 45; 42 |
| | Retried transactions | 1,131; 1,073; 1,118 | 2,489; 2,622; 2,512 |
| `services`, closed loop | Commits/s | 16,470; 17,074; 16,113 | 13,151; 11,497; 12,560 |
| `application`, half interactive also on hot rows, closed loop | Commits/s | 14,959; 14,403; 14,211 | 14,621; 13,790; 14,411 |

Offered 20,000/s of that `application` mix, both fell behind, at 13,900 to 14,700 and 13,500 to 14,400. It does not use `READ COMMITTED`.

Commit `f16bd48b`, which adds the fixes of waiting, writer health, storage and cursors, ran in the same way. Its runs waited 29, 54 and 90 s for the host's CPUs, against 24, 3 and 17 s
for the release, so the difference is an upper bound. It does not show whether those fixes have a cost of their own.

| Mix | | Release 0.4.0 | `f16bd48b` |
|---|---|---|---|
| `services` at 8,000/s | p99 ms | 24; 21; 21 | 47; 42; 59 |
| | Retries | 976; 897; 949 | 2,543; 2,291; 2,957 |
| `services`, closed loop | Commits/s | 12,957; 14,907; 14,422 | 10,385; 12,411; 9,327 |
| `application`, closed loop | Commits/s | 13,356; 14,103; 14,349 | 13,675; 9,768; 11,377 |

Commit `e1f19ed4` adds the snapshots of routines, the guards of waiting holders and the claims of large commits. No run waited over 7 s for the host's CPUs.
The services figures are about those of `ee17a597`, so the later fixes cost that mix little.

| Mix | | Release 0.4.0 | `e1f19ed4` |
|---|---|---|---|
| `services` at 8,000/s | p99 ms | 20; 20; 20 | 40; 39; 42 |
| | Retries | 1,009; 1,009; 1,018 | 2,465; 2,381; 2,559 |
| `services`, closed loop | Commits/s | 17,803; 18,240; 17,463 | 13,551; 14,079; 13,522 |
| `application`, closed loop | Commits/s | 13,357; 14,816; 14,782 | 13,618; 13,809; 13,468 |

Commit `425b0d5f` adds the implicit table locks, and the checks of sequences and row values. No run waited over 16 s for the host's CPUs.
The services mix loses 22% by the medians, as before.

| Mix | | Release 0.4.0 | `425b0d5f` |
|---|---|---|---|
| `services` at 8,000/s | p99 ms | 73; 22; 23 | 43; 89; 46 |
| | Retries | 1,668; 1,080; 1,041 | 2,593; 3,496; 2,682 |
| `services`, closed loop | Commits/s | 15,977; 16,966; 16,172 | 12,649; 12,037; 12,916 |
| `application`, closed loop | Commits/s | 13,906; 12,810; 14,024 | 13,860; 13,145; 13,697 |

The rest of this page describes the design of release 0.4.0. Only its moves of the snapshot remain.

## Problem

After its first write, a transaction kept its snapshot, and the commit validated everything that it read. One that updated
row 1 and read row 4,000 got `40001` if another session then updated row 4,000. An invoicing run of 100,000 rows failed
five of five attempts beside one insert outside its range, because a large transaction validates whole leaves.

## Freshness

A read cannot be fresh, take no round trip and never fail. A writer learns what others have acknowledged only from a
`sync_logs` round or a vote. Only the last option below was built.

| Option | Objection |
|---|---|
| Let plain reads lag | Weakens the promise that results are those of PostgreSQL. `ReadCommittedTest` checks exactly that, on lagging writers |
| Wait for a round before each query | One round trip per statement, while the transaction's pages are exposed to conflicts |
| Compare with the next periodic round | On an idle writer, every change within 100 ms after the read counts as missed |
| **Request a round at the first plain read, and compare before the commit** | A change within that one round trip counts as missed |

No statement waits, and the rounds are shared with those of other transactions. If the round is incomplete at the commit,
votes on the few leaves replace it. Two rules remove most needless failures: the commits of the transaction's own writer are
never missed, and a query that has failed once waits for its round during the next five minutes (`SyncPolicy`).

## Which reads stay validated

Validation stands in for the waits of PostgreSQL, so a read stays validated wherever PostgreSQL could have blocked its writer.
The first list had only locking clauses and tables that are read `FOR SHARE`. That would have reopened
[a fixed bug](../bugs/do-nothing-passes-delete-before-search.md) for a plain `SELECT`: delete a pending mark, read the jobs, and miss the job
whose producer found the mark. So `DO NOTHING` sets the marker too, and every read after a `DELETE` is
validated. Markers are permanent, so old tables drift towards the earlier behaviour.

That list still gave wrong answers:

| Missed wait | Fix | Rejected |
|---|---|---|
| An `INSERT` that gets `23505` waits for an `UPDATE` of the row ([test](../../tests/regressions/failed_insert_passes_updated_mark.py)) | It sets the marker, in a separate transaction before the error is sent. So does a `DO NOTHING` that inserts nothing | Setting it at the commit, which may never come. Validating after every `UPDATE`, which fails the invoicing run |
| An `INSERT` that is rolled back waits for another of its key | Reads after the insertion of a client-chosen unique key are validated again. This replaces the markers of erased keys | A marker at the rollback, which can follow the other commit |
| A lock or write that is rolled back ([test](../../tests/regressions/read_committed_misses_waits.py)) | A locking clause in a block sets the marker before its rows are sent. Any other lock sets it before its rollback is reported, also after an error or in `DO` | Setting it before the result of every write, which equals validating after every `UPDATE`. A marker per row, which costs a commit per statement |
| An explicit value for a generated key | It counts as a client-chosen key. Its rollback sets a second marker, which only insertions of generated keys validate | One marker for both, which would validate the reads after most insertions |
| `TRUNCATE` and `DROP` wait for a reader ([test](../../tests/regressions/truncate_passes_open_reader.py)) | The reader validates an empty guard tree of the table, which each schema change marks. The commit does so for each relation that it has read and not written. A change before the first write is found by comparing catalogs | A check at the placement: it misses large transactions, and a change that is applied between the placement and the append |

A separate marker would fail its own transaction's earlier plain reads, so those become validated ones if their leaves are unchanged.
[One window](../bugs/first-rolled-back-write-passes-open-update.md) remains, until a table's first marker: the other transaction can commit between a write and its rollback. Only the results
inside the transaction that rolls back show that, and its commit would have failed. That `ROLLBACK` fails with `40001`.

## Moving the snapshot

Each move repeats the checks of a placement between the old and the new snapshot, as `SKIP LOCKED` already did. The alternative,
a snapshot for each logged read, compares only once, but a transaction that outgrows its buffer needs one snapshot for its pages.
Moves are limited by time beyond 256 reads, because their total cost would be quadratic.

A new snapshot would let two overlapping transactions write one page in turn. That result is correct, but the product promises
one winner, so each written leaf is also compared with the snapshot of the first write.

## Results

Rough figures from four cores of an overloaded machine: three writers, zones 1 ms apart, three alternating runs of 5 s. Sixteen
clients update a row, read another, and insert two. Another writer updates one row 200 times per second.

| | Before | After |
|---|---|---|
| Reading that row: commits | 1,782; 1,357; 1,769 | 2,514; 3,201; 3,795 |
| Transactions that were retried | 35 to 37% | 0.4 to 0.5% |
| Reading an idle row: commits | 2,992; 3,242; 3,728 | 3,205; 2,982; 3,903 |
| Writer CPU per commit, in µs | 716; 701; 622 | 725; 796; 532 |
| The invoicing run | Never commits | First attempt, also beside steady inserts on another writer |

A large transaction that starts with a locking clause still validates its ranges by leaf.

## Next steps

- **Rounds before the first write.** Only a keyed write's row count may precede its confirmation. `FOR UPDATE` and `RETURNING` send
  rows, so that would help only blind updates. A stale one must not fail either, so it needs the re-execution of one statement inside a block.
  Cheaper rounds would help every statement: a round still asks every storage node about all 16 logs.
- **A statement snapshot.** A move builds a whole `PageTransaction`, and `UsedTrees::retain_snapshot` builds another for each newly read table.
  Both need only a `ReadView`. Open cursors refer to the transaction's view, which is why they prevent moves. The catalog follows
  only before the first write, so any schema version prevents them too, even that of a barrier.
- **Command ids.** `RowBuffer` numbers its writes, but private pages do not. `limit_visible_writes` on each cursor works only
  until the buffer overflows, so pages must first become a layer beneath the buffer.
- **Row stamps** would replace key markers, `RowWatch` and `RedoHistory`, and end the two cases in which workers conflict over
  other rows of a page. They do not replace [guards](../bugs/shared-lock-passes-open-update.md) or the markers above: a shared lock that
  writes a stamp changes the leaf, which made shared holders fail each other.
- **Directories.** The includes of `src/txn` suggest five: page execution, key execution, row locks, scheduling and maintenance. Guards,
  markers and spills construct a `Runner` for their separate transactions, which is a cycle. A function in `TransactionServices` would remove it.
- **`tests/txn`** interleaves whole operations. It has no faults, overlapping commits, named locks or cursors that stay open across statements.
