# `DROP TABLE` and `DROP COLUMN` discarded a pending check

## Found by

A lead of an independent model tester.

## Symptom

Both were accepted while a deferred check of that table would fail. PostgreSQL 15 gives `55006`.

## Cause

[The earlier fix](deferred-check-is-discarded.md) covered only `DROP CONSTRAINT` and `TRUNCATE`.

## Fix

Both run the checks that changes of the named table have deferred. `DROP SCHEMA ... CASCADE` does not.

## Cost

Those checks run once more.

## Test

`tests/sql/scripts/deferred_constraints.sql`.
