# After a wait for a lock, a default used a range from before the holder's `setval`

## Found by

An independent model tester, script `cached_range_survives_setval_before_lock.py`.

## Symptom

One request of a `READ COMMITTED` block wrote, waited for an advisory or row lock, and inserted a default id. The previous holder had inserted that id and called `setval`.

## Cause

A range is confirmed against the newest schema version, which the session stored once for each request. The snapshot then moved past the `setval`, and kept its version.

## Fix

`get_newest_catalog` compares the stored version with the writer's at each call. That covers every kind of wait, also inside a statement.

## Cost

One atomic load for each value.

## Test

That script, in `tests/regressions`. It fails without the fix.
