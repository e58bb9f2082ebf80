# `cluster verify --tables` waited for a silent writer

## Found by

An independent model tester, with `verify_tables_waits_for_silent_writer.py`.

## Symptom

The command never ended after a pause of its writer.

## Cause

A table has a timeout of 30 days, and the failures of the progress queries were ignored.

## Fix

After two consecutive timeouts of those, the table is repeated on another writer.

## Cost

A pause of 36 s discards the work on that table.

## Test

`tests/regressions/verify_tables_waits_for_silent_writer.py`
