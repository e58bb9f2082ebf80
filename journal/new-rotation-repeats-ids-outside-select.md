# A rotation repeated ids that it had saved in a table

## Found by

An independent model tester, report `session-schema-fixes`.

## Symptom

A migration saved `nextval(old)` with `CREATE TABLE AS` or `INSERT`, and started a new sequence there. 50 ids were repeated.

## Cause

[The earlier rules](new-retried-rotation-repeats-ids.md) for outdated cached ranges covered only `SELECT`.

## Fix

`CREATE TABLE AS` counts as a query. After a schema change, every statement takes the newest value of an existing sequence.

Open: a modifying statement before the first schema change. Checking it at the commit was considered and not built. A
column default cannot be told from a saved value there, so `INSERT` and then `TRUNCATE ... RESTART IDENTITY` would get `40001`
without any concurrent transaction.

## Cost

One round trip for each inserting statement that follows a schema change in its transaction. It was not measured.

## Test

`tests/regressions/rotation_repeats_ids_outside_select.py`. `tests/known_issues/rotation_repeats_id_saved_by_insert.py` is
expected to fail.
