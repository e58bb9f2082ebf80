# A large migration outlasts its ordering freeze

## Found by

An independent model tester, script `large_migration_outlasts_ordering_freeze.py`.

## Symptom

A block adds a column to a busy published table, and updates 85 MB of another published table, beside three long queries on its SQL thread. It got `40001` at every retry on a new connection.

## Cause

From the code: `kOrderingTimeout` is a fixed 1 s, and `order_concurrent_writes` records no table for `LostMigrations`, so no late retry gets a longer freeze.

## Fix

`order_concurrent_writes` adds its tables to `TableFreezes::locked_table_ids`. A loss then leaves a `LostMigration`, and a late retry freezes them
before its snapshot. A write waits for that freeze first, so the timeout of the ordering freeze does not start.

The first attempt at this fix was dropped for lack of a test. A delay of 1.3 s to storage costs the writer its quorum. The tester's large commit can stall the
writer's event loop for up to 3 s, so that the writer loses its epoch. That stall remains.

## Cost

Writes to the table wait for the whole late retry, also if the loss had another cause.

## Test

`TableFreezerTest.LateRetryCommitsAfterACommitHasOutlastedItsOrderingFreeze` delays each commit by 1.5 s.
