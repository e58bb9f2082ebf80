# `pg_dump` refused a `NATURAL JOIN` view outside `public`

## Found by

A lead of an independent model tester.

## Symptom

After `ADD COLUMN`, the dump failed with `0A000`.

## Cause

A common table hid the new columns, and cannot capture a qualified name.

## Fix

A subquery of the old columns replaces the name itself. If the view also relies on the primary key in `GROUP BY`,
the table stays, and each new column gets a unique alias. Such a view is still refused if that column also shifts the aliases of a join.

## Cost

None.

## Test

`test_dump_restores_definitions` in `tests/clients/test_pg_dump.py`, and `tests/regressions/dump_refuses_grouped_natural_join.py`.
`tests/known_issues/dump_refuses_aliased_natural_join.py` is expected to fail.
