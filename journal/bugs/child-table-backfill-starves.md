# A migration that filled a new referencing table lost every late retry

## Found by

An independent model tester, with `child_table_backfill_starves_on_new_connections.py`.

## Symptom

`CREATE TABLE labels (... REFERENCES parcels); INSERT INTO labels SELECT ...` got `40001` on each new connection, beside updates of one row of `parcels`.

## Cause

A row that is written under a new foreign key locks its parent row. The commit did not record the parent table, so no late retry froze it.

## Fix

It records the parents of the new foreign keys of each table that it has written. A first attempt did so in `lock_parents`, which this migration does not reach.

## Cost

Writes to the parent wait for such a retry, also if the migration had lost for another reason.

## Test

The script, in `tests/regressions`.
