# One composite value with `NULL` in a domain field ended a logical restore

## Found by

An independent model tester, with `logical_restore_aborts_on_null_domain_field.py`.

## Symptom

The backup succeeded, and its restore ended in the stage `rows` with `23502`.

## Cause

A PL/pgSQL variable has `NULL` in each unassigned field. The assignment of a composite value does not check the domains
of its fields, but its text input does.

## Fix

Under `quorate.restore_mode`, no domain rejects `NULL` outside a routine. That also restores the existing backups.

## Cost

`pg_dump` writes the same text, so the dump of such a row still fails to load, as it does in PostgreSQL.

## Test

The script, in `tests/regressions`.
