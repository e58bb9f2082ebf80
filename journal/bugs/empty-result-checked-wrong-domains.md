# A query without rows checked the wrong domains of its targets

## Found by

An independent model tester, script `empty_result_checks_wrong_domains.py`.

## Symptom

A row variable with a field of a `NOT NULL` domain got `23502` instead of `NOT FOUND`. A scalar variable of that domain became NULL.

## Cause

The missing row was assigned as NULLs of the query's column types, and a conversion between equal types checks nothing.

## Fix

As in PostgreSQL, a row variable gets NULL fields without a check, and a scalar gets a NULL of the base type, which is checked.

## Cost

None.

## Test

The script in `tests/regressions`.
