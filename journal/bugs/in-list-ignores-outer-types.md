# An `IN` list ignores the types of outer columns

## Found by

An independent model tester, report `application-sql`.

## Symptom

In a subquery, `day IN (outer.moment, '2026-01-01 12:00')` read the literal as a date and was true.
PostgreSQL reads it as a timestamp.

## Cause

Only the elements without any column got a common type. PostgreSQL excludes only those with a column of
the same query.

## Fix

The elements that read only columns of enclosing queries get that type too.

## Cost

A stored view with such a list now gives the result of PostgreSQL.

## Test

`tests/sql/scripts/list_types.sql`.
