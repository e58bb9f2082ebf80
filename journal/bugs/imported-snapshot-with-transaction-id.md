# An initial copy that asked for its id got `40001`

## Found by

An independent model tester, script `imported_snapshot_with_transaction_id_gets_conflict.py`.

## Symptom

A read-only transaction on an exported snapshot called `txid_current()`, and its commit failed.

## Cause

It took an outcome lane that had been written between the export and the import.

## Fix

It takes a lane that was released before the export.

## Cost

Each release of a lane reads the clock.

## Test

`tests/regressions/imported_snapshot_with_transaction_id_gets_conflict.py`
