# One large row blocks the slot functions (open)

## Found by

An independent model tester, script `large_row_blocks_slot_functions.py`.

## Symptom

After the insertion of a `bytea` of 33 MiB, each `pg_logical_slot_get_changes` fails with `54000`. The slot confirms nothing.

## Cause

The function returns each message as one value, which may have 64 MiB.

## Fix

None was attempted, because every operator assumes that limit. The error now names the LSN, and a streaming consumer can pass it.

## Cost

None.

## Test

`tests/known_issues/large_row_blocks_slot_functions.py` is expected to fail.
