# `setval` under `LOCK TABLE`, `ALTER TABLE` or `TRUNCATE` repeated ids

## Found by

An independent model tester, script `setval_under_table_lock_repeats_ids.py`.

## Symptom

`setval(s, max(id) + 1)` beside an open insert gave the ids 1, 2, 2. If its transaction got `40001`, the `setval` stayed.

## Cause

The lock excludes inserts only at the commit, but `setval` took effect at once.

## Fix

A `setval` that moves the counter back, in a transaction that has changed the sequence or has changed or locked a table, starts a private counter.
The commit adopts it as it does that of a `RESTART`, and so conflicts with the inserts. The old counter gets a new generation at once, which discards
the cached ranges. So the sequence is beyond the position after a rollback too.

A first attempt still fails at the `setval` if it can already see a rival. A retry continues to its commit, because only a loss there reserves the table.

Rejected: aborting the open inserts at the `setval`, which misses those that follow it, and a `setval` after the commit, which misses those in between.

## Cost

Unlike in PostgreSQL, such a `setval` is invisible to others until the commit, and a rollback leaves the sequence further ahead. The commit is a schema change,
so it conflicts with another one. Unmeasured.

## Test

The script and `sequence_resynchronization_beside_inserts.py`, in `tests/regressions`, `OutdatedRangeTest.BackwardSetvalUnderALockTakesEffectWithItsCommit`, `OutdatedRangeTest.RolledBackDeferredSetvalStillDiscardsTheRanges` and
`SequenceCacheTest.DeferredSetvalLosesToAnInsertOfAFetchedValue`.
