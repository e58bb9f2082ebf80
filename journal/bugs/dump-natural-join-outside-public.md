# `pg_dump` refused a `NATURAL JOIN` view outside `public`

## Found by

A lead of an independent model tester.

## Symptom

After `ADD COLUMN`, the dump failed with `0A000`.

## Cause

A common table hid the new columns, and cannot capture a qualified name.

## Fix

A subquery of the old columns replaces the name itself. A view that also relies on the primary key in `GROUP BY` is
still refused.

## Cost

None.

## Test

`test_dump_restores_definitions` in `tests/clients/test_pg_dump.py`.
