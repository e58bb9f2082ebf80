# OTHER-29: Changing two column types checks constraints in between

## Found by

An independent model tester, report `schema`.

## Symptom

A valid `ALTER TABLE` failed on a constraint over both columns.

## Cause

Each action rewrote and checked the table by itself.

## Fix

All type changes of a statement share one rewrite, and one check after it.

## Cost

None.

## Test

`tests/sql/scripts/ddl_type_changes.sql`, against PostgreSQL.
