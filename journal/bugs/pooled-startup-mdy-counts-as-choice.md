# Behind pgbouncer, a startup `DateStyle=ISO,MDY` counts as a choice (open)

## Found by

An independent model tester, report `catalog-spill-fixes`.

## Symptom

`COPY` reads `02/01/2027` month first, as PostgreSQL does. On a direct connection, it fails with `22007`.

## Cause

pgbouncer repeats the startup text in a `SET`, and `ISO,MDY` is also how it restores a chosen order.

## Fix

None was attempted, because the writer receives the same bytes in both cases.

A second reader found that another reported spelling would separate the restored choice from the startup text. But pgbouncer sends any startup text `T` as `SET DateStyle='T';`,
which is also how a client chooses that order. Ignoring it would refuse a documented choice, to protect a client that has named month first and gets month first.

## Test

`tests/known_issues/pooled_startup_mdy_counts_as_choice.py` is expected to fail.
