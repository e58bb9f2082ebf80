# asyncpg could not read a composite value with a field of a domain

## Found by

An independent model tester, script `asyncpg_cannot_read_composite_with_domain.py`.

## Symptom

Every attempt raised `OutdatedSchemaCacheError`, also after a committed `INSERT ... RETURNING`.

## Cause

The binary form had the OID of the base type, but `pg_attribute` that of the domain.

## Fix

Results and `COPY` take the types of the fields from the catalog.

## Cost

One lookup for each binary composite value. The change feed still sends the base type.

## Test

The script in `tests/regressions`.
