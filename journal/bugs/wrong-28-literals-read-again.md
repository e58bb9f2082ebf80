# WRONG-28: `regclass[]` and `U&` literals in definitions are read again at each use

## Found by

Independent model testers, reports `backup` and `schema`.

## Symptom

The first ignored renames, and the second followed each reader's time zone.

## Cause

Only scalar `regclass` literals were traced, and only plain string tokens were replaced in a view.

## Fix

A `regclass[]` literal is stored as an `ARRAY` of scalar ones. The replacement covers `U&` tokens and
their `UESCAPE` clause. Existing definitions must be created again.

## Cost

None.

## Test

`tests/sql/scripts/ddl_frozen_literals.sql`, against PostgreSQL.
