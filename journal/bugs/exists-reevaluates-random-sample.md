# `EXISTS` draws a new random sample for each outer row

## Found by

An independent model tester, report `application-sql`.

## Symptom

A `DELETE` of the rows that `EXISTS` matched with an `ORDER BY random() LIMIT 100` derived table removed
89 to 119 rows.

## Cause

One volatile call made the whole test volatile, so it stayed a filter that restarts its subquery.

## Fix

The test becomes a join if its conditions are not volatile and its input reads no outer row, as in
PostgreSQL. The join evaluates a volatile input once. Under `OR` or in a select list, the subquery still
runs for each row; there the result of PostgreSQL depends on its plan.

## Cost

None.

## Test

`tests/sql/scripts/volatile_sources.sql`.
