# A `SHARE` lock failed its own repeated migration

## Found by

An independent model tester, with `share_lock_fails_own_repeated_migration.py`. No release has this bug.

## Symptom

Under `READ COMMITTED`, `LOCK TABLE ... IN SHARE MODE`, a schema statement without effect and a query got `40001` at every `COMMIT`, with no other session.

## Cause

A `SHARE` holder without writes commits its fence in a separate transaction. The commit of [an implicit lock](schema-statement-without-change-is-no-lock.md) must lose to every earlier fence, and lost to that one.

## Fix

After a query under an implicit lock, the holder locks the leaves and fences in its own commit, as one with writes does.

## Cost

Such a holder can conflict with another `SHARE` holder of the table.

## Test

The script, in `tests/regressions`. It fails without the fix.
