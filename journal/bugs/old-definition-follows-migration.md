# Rows with an old name or column followed their migration in the feed

## Found by

An independent model tester, with `old_definition_follows_migration.py`.

## Symptom

A subscriber that repeats logged migrations stopped, and a rotated table got extra rows.

## Cause

By C1, a write that another writer appends before it applies the change commits. The migration has not applied it, so
its order key can be higher.

## Fix

A transaction with a change record locks or freezes each published table that it drops or renames, or whose column it
drops or renames. So it depends on every write with the old definition.

A [short freeze](old-row-follows-added-column.md) has since replaced the lock, and covers every change of a published definition.

## Cost

Such a migration can get `40001` beside a write.

## Test

`tests/regressions/old_definition_follows_migration.py`
