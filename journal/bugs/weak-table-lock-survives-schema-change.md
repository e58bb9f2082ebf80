# The holder of a table lock below `SHARE` survived a schema change

## Found by

An independent model tester: `weak_table_lock_survives_schema_change.py`.

## Symptom

Under `READ COMMITTED`, the holder and a migration that dropped its table both committed, each without the other's row. So did a block after a `COPY FROM` without rows, or a `CREATE TABLE ... (LIKE ...)`.

## Cause

The commit validated the guard trees of only those relations that a plan had named.

## Fix

These statements call `UsedTrees::record_locked_relation`, and a replaced snapshot keeps that list. It is separate from the list of reads, whose order selects the snapshot that a table swap compares.

## Cost

Such a holder gets `40001` like a reader of the table. Before the first write, the `LOCK` takes a new snapshot.

## Test

The script, and `statement_lock_levels_exclude_users.py`.
