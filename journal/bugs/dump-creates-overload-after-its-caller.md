# A dump of PostgreSQL failed on an overload

## Found by

A run of each SQL test script, followed by a dump from and to PostgreSQL.

## Symptom

`CREATE FUNCTION` failed with `0A000`, and so did each table that calls that overload.

## Cause

`pg_dump` moves a definition and the one overload that it calls ahead of the other functions. An overload was refused
whenever stored SQL called one with as many arguments.

## Fix

Under the settings of a dump, the callers are bound before and after the creation. It fails only if one resolves
differently.

## Cost

None.

## Test

`tests/sql/scripts/dumped_overloads.sql`
