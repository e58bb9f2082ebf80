# The late retry of a migration found no record of its loss

## Found by

Independent model testers, scripts `read_committed_migration_starves_on_new_connections.py` and `lost_migrations_displace_late_retry.py`.

## Symptom

Every retry on a new connection got `40001` beside inserts, under `READ COMMITTED` or after 64 other migrations had lost within 5 minutes.

## Cause

Under `READ COMMITTED`, a statement loses before the commit, which records the tables. That failure recorded only the tables that are too large to lock.
A full `LostMigrations` discarded the new entry.

## Fix

A failed statement of a migration also records the tables of its `LOCK TABLE`, and the scanned tables that it has altered. If it has created a table, it records every scanned one.
A full `LostMigrations` evicts its oldest entry.

The first attempt recorded every scanned table. Transactions with the same first statement then froze tables that no schema change had touched, and seeds 109, 149
and 167 of `WaitingScheduleSearchTest` got `40001`.

## Cost

More losers can cause [a needless freeze](freeze-of-dropped-table-fails-waiting-session.md). A transaction that loses before its first schema change is still not recorded,
because an application's transaction looks the same.

## Test

The two scripts, in `tests/regressions`.
