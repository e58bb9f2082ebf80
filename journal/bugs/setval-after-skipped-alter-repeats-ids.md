# `setval` after a schema change without an effect repeated ids

## Found by

An independent model tester, script `setval_after_skipped_alter_repeats_ids.py`.

## Symptom

`ADD COLUMN IF NOT EXISTS` of an existing column, then `setval(s, max(id))` beside an open insert, gave the ids 1, 2, 2.

## Cause

Only a table whose definition was replaced made a `setval` deferred. PostgreSQL locks the table before it skips the statement.

## Fix

The table of each `ALTER TABLE` and `CREATE INDEX` counts. The commit of a deferred `setval` stores its definition again, and so conflicts as if the statement had an effect.

## Cost

None without a backward `setval`.

## Test

The script, in `tests/regressions`, and `SequenceCacheTest.SetvalAfterASkippedChangeLosesToAnInsertOfAFetchedValue`.
