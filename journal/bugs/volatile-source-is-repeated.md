# A volatile common table or `FROM` function ran once for each outer row

## Found by

An independent model tester, as a lead without a script.

## Symptom

Inside a correlated subquery or a recursive term, `WITH n AS (SELECT nextval(...))` and `FROM nextval(...)`
gave a new value at each restart. PostgreSQL gives one.

## Cause

A restart discarded the rows of every common table, and called every function again.

## Fix

Only a table that reads an outer row is discarded. An uncorrelated volatile `FROM` function becomes a common
table.

## Cost

The rows of such a function are stored, and can spill.

## Test

`tests/sql/scripts/volatile_sources.sql`
