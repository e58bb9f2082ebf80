# A query after an undone `ALTER TABLE` passed an open reader

## Found by

`ReadCommittedScheduleTest`, in seed 33.

## Symptom

Under `READ COMMITTED`, a block altered a table in a savepoint and returned to it. Its next query saw a commit that an open reader of that table had missed, and missed that
reader's write. It rolled back, and nobody got `40001`. PostgreSQL makes the `ALTER TABLE` wait for the reader.

## Cause

Commit `58f53114` ended the [validation of such a rollback](rolled-back-lock-holder-passes-reader.md), because `ROLLBACK TO` releases the lock. But the wait precedes that release.

## Fix

That change is reverted. A fence at the `ROLLBACK TO` was not built: it would fail the block's own later write of the table in every retry.

## Cost

Such a `ROLLBACK` takes a round trip, waits for every writer, fails the open users of the table, and gets `40001` if a result of the block has changed.

## Test

`tests/regressions/undone_alter_passes_open_reader.py`, and seed 33 in CI.
