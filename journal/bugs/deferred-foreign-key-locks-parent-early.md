# A deferred foreign key locked its parent at the insert

## Found by

An independent model tester, script `deferred_foreign_key_locks_parent_early.py`.

## Symptom

Two waiting transactions that each inserted a child and then locked the parent got `40P01`.

## Cause

The parent was checked at once, and only a missing one was deferred.

## Fix

Under `READ COMMITTED`, a waiting session queues every deferred check of a child, also that of an update which keeps the
key, because it can move the row. A change of a column type used to be refused after any queued check, so it now first
completes those whose parent exists.

## Cost

The commit takes one more round trip, and the queue has an entry for each child.

## Test

The script is in `tests/regressions`.
