# The holder of LOCK TABLE commits under a replaced definition

## Found by

An independent model tester, script `table_lock_holder_ignores_schema_change.py`.

## Symptom

Another session truncated the locked table, or added an index, a constraint or a trigger. The holder then wrote the table and committed.
Its row was lost, unindexed, or violated the constraint.

## Cause

The holder's commit marked the table's tree as a schema change, to abort open writers. C1 exempts a commit from the earlier changes of
each tree that it marks, because two schema changes conflict in the catalog. A holder does not write the catalog.

## Fix

A table lock now *fences* a tree: the entry lists its id with a flag bit (`get_fence_id`). `SchemaTracker::forbids_access` is the one
place of the exemption, and a fence exempts only from other fences.

Dropping the exemption altogether was rejected: a `SHARE` holder that writes another table would lose to each `SHARE` holder that only reads.

## Cost

A holder gets `40001` after a concurrent schema change of its table, also if it only reads the table. The encoding of entries is unchanged.

## Test

`tests/regressions/table_lock_holder_ignores_schema_change.py`
