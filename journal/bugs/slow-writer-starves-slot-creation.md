# A slow writer could not append a batch

## Found by

An independent model tester, with `slow_writer_starves_slot_creation.py`.

## Symptom

Beside a consumer, `pg_current_wal_lsn()` and a slot's creation had no bound.

## Cause

The batch was collected before its transaction. The repetition that had the turn of the header found it outdated, and
gave up the turn.

## Fix

Each execution collects its own batch.

## Cost

Consumers wait for the slow writer's turn.

## Test

`tests/regressions/slow_writer_starves_slot_creation.py`
