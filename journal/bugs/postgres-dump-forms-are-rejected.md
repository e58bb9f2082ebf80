# Three definitions failed in the form of PostgreSQL's dump

## Found by

An independent model tester, with `postgres_dump_rejects_supported_definitions.py`.

## Symptom

`DEFAULT NULL::anyarray` and `NULL::row_type` gave `0A000`. Attaching a primary key to a `UNIQUE` constraint gave
`42P17`.

## Cause

Stored SQL cannot name those types. A constraint was inherited only by one of the same kind.

## Fix

A cast of `NULL` to the parameter's type is dropped. Any constraint can stand for a `UNIQUE` one, also in `ATTACH
PARTITION`, as in PostgreSQL.

## Cost

None.

## Test

`tests/regressions/postgres_dump_rejects_supported_definitions.py`
