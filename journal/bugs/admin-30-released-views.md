# ADMIN-30: Views of 0.1.0 failed after the upgrade

## Found by

An independent model tester, report `operations`.

## Symptom

Reads failed with `55000` or `42702`, and so did dumps and restores.

## Cause

A view is stored as SQL. System tables have gained columns, and `NULLIF` of two time types has
changed its type.

## Fix

If the SQL no longer gives the view's columns, `upgrade_view_sql` expands its names against the
system tables of 0.1.0, and casts to the stored types. Reads, backups and `pg_dump` use the result.

## Cost

A view on a system table is bound twice for each plan, unmeasured.

## Test

`ReleasedViewTest`.
