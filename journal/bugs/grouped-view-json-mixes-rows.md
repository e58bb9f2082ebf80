# A grouped view's JSON mixes the columns of several rows

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

After `CREATE OR REPLACE VIEW v` added a column, `to_json(v)` in a view with `GROUP BY` took that column from
the last input row.

## Cause

A regression of WRONG-29. The lookup of a column by slot ignored added columns, so the grouping check took
them for columns of an outer query.

## Fix

The lookup includes them. The replacement fails with `42803`, so that no unreadable view is stored.
PostgreSQL refuses the grouped view itself.

## Cost

Replacing a view binds its dependent views. Unmeasured.

## Test

`tests/regressions/grouped_view_json_mixes_rows.py`.
