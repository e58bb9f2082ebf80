# A view on a `regclass[]` literal without an alias is refused

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

`CREATE VIEW` failed with `42703` if it used the implicit column name `regclass`.

## Cause

A regression of WRONG-28. The stored SQL has `ARRAY[...]` for the literal, which names its column `array`.

## Fix

It has `ARRAY[...] || NULL::regclass[]`, which has the same value and, like a literal, no name.

## Cost

The view's definition shows the concatenation.

## Test

`tests/sql/scripts/ddl_frozen_literals.sql`, against PostgreSQL.
