# A rotation repeated ids that it had saved in a table

## Found by

An independent model tester, report `session-schema-fixes`.

## Symptom

A migration saved `nextval(old)` with `CREATE TABLE AS` or `INSERT`, and started a new sequence there. 50 ids were repeated.

## Cause

[The earlier rules](retried-rotation-repeats-ids.md) for outdated cached ranges covered only `SELECT`.

## Fix

`CREATE TABLE AS` counts as a query. After a schema change, every statement takes the newest value of an existing sequence.

A modifying statement before the first schema change stayed open until [every explicit `nextval`](../decisions/explicit-nextval.md) took the newest value.

## Cost

One round trip for each inserting statement that follows a schema change in its transaction. It was not measured.

## Test

`tests/regressions/rotation_repeats_ids_outside_select.py` and `rotation_repeats_id_saved_by_insert.py`.
