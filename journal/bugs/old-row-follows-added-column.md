# Rows without an added column followed their migration in the feed

## Found by

An independent model tester, as a lead without a script.

## Symptom

A transaction added a column and logged that in a published table. The feed sent inserts of other writers after it, without the column.

## Cause

The [earlier fix](old-definition-follows-migration.md) locked the table, and so exempted the commonest migrations: an added column, a replica identity and a publication.

## Fix

A transaction with a change record freezes each table whose stored version it changes, just before its commit (G7). It compares no rows,
so it commits on a busy table. This replaces the lock for renamings and drops.

## Cost

Such a migration takes two more commits that wait for every writer. Writes to the table wait for it, for at most 1 s.

A schema change without a change record freezes nothing. Writes with the old and the new definition that are concurrent with it can still come in either order.

## Test

`tests/regressions/old_row_follows_added_column.py`. No test changes a replica identity or a publication beside writes.
