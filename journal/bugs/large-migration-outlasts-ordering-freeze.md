# A large migration outlasts its ordering freeze

## Found by

An independent model tester, script `large_migration_outlasts_ordering_freeze.py`.

## Symptom

A block adds a column to a busy published table, and updates 85 MB of another published table, beside three long queries on its SQL thread. It got `40001` at every retry on a new connection.

## Cause

From the code: `kOrderingTimeout` is a fixed 1 s, and `order_concurrent_writes` records no table for `LostMigrations`, so no late retry gets a longer freeze.

## Fix

Open. Adding `ordered_table_ids_` to `TableFreezes::locked_table_ids` was built but not kept, because no run showed the starvation without it, also on the tester's build.
A delay of 1.3 s to storage costs the writer its quorum, and so is no substitute for the large commit.

## Test

None. In some runs, and in most on one core, the commit stalled the writer's event loop for up to 3 s. The writer lost its epoch, and refused the retry's connection.
