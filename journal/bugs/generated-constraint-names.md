# Generated constraint names differed from those of PostgreSQL

## Found by

An independent model tester, report `application-sql`.

## Symptom

After a table was renamed and created again, `DROP CONSTRAINT IF EXISTS ..._fkey1` dropped nothing, and `ON DELETE
CASCADE` stayed in force.

## Cause

A generated name was unique only in its table.

## Fix

It is unique among the constraints of the schema. Existing names stay.

## Cost

Each generated constraint name searches all tables. Unmeasured.

## Test

`tests/sql/scripts/ddl_constraint_names.sql`.
