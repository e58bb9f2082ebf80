# A schema statement did not count as a lock of a table that it left unchanged

## Found by

An independent model tester, in random interleavings against PostgreSQL 15: `alter_without_effect_passes_open_write.py` and `indirect_table_lock_passes_open_transaction.py`.

## Symptom

Under `READ COMMITTED`, a migration and an open user of a table both committed, each without the other's row. PostgreSQL makes the migration wait. The table was the target of a
statement without effect, such as `ADD COLUMN IF NOT EXISTS`, a partitioned table that gained or lost a partition, or the parent of a foreign key.

## Cause

Only a catalog write marked the trees of a table and started the validation of reads.

## Fix

`record_implicit_locks` lists the tables that PostgreSQL locks in `SHARE` mode or above, and starts the validation. If a later statement uses a table, the commit or rollback fences them, as for `LOCK TABLE`.
A fence exempts its commit from earlier fences, so repetitions of one migration do not fail each other. One that used the table before its lock locks `kTableLockFenceTree` instead, and loses to them.
A holder that writes validates the guard tree of the table, so that a schema change fails it (`implicit_lock_holder_survives_schema_change.py`, by another model tester).

| Rejected | Objection |
|---|---|
| Storing the unchanged table again | Of application instances that start at once, all but one would get `40001`, also without any query |
| Freezing for each late retry at once | A freeze fails the holder of the previous one. Five instances beside updates needed up to 21 attempts. Now a retry waits for that freeze, and they needed up to 5 |
| Freezing only the locked tables that were scanned without a key | An independent model tester starved a migration that searched by an index, read another table (`repeated_migration_with_query_starves.py`) or inserted a row (`repeated_migration_with_insert_starves.py`) |

## Cost

A repeated migration that also uses a table is a schema change: it waits for every writer and fails the open users of its tables. Its backfill or query loses to a concurrent write, and commits by a retry.
On the same connection, that took up to 7 attempts. A late retry freezes each table that it has read or written. Migrations that use no busy table, and one-shot ones, committed at once.

## Not covered

`ALTER SEQUENCE` still passes an open `nextval` ([known issue](../../README.md#wrong-answers)). No fix was built: a guard for each sequence would add a validated page to each commit that uses one.
From reading the code: locks of views that stay unchanged, and a lock that no use of a table follows. The latter shows only in that its commit precedes that of an open user.

A migration that does change the catalog does not freeze a table that it has only written, and can starve, as in 0.4.0. An independent model tester showed that with the expected failure `migration_with_insert_starves.py`.
Sixteen simultaneous repeated migrations that each insert a row block other inserts for 4 to 15 s, which 0.4.0 does not (`repeated_migrations_stall_inserts.py`, likewise). The suspected cause is that each freeze's timeout includes the wait for the others.

## Test

Both scripts, and `statement_lock_levels_exclude_users.py`, whose pairs were compared with PostgreSQL 15. `repeated_migrations_commit_beside_writes.py` guards against starvation.
