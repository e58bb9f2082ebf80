# Cached write statements retain their largest row

## Found by

An independent model tester, report `connectors`.

## Symptom

400 inserts of 2 MiB with different comments left an idle writer 1.6 GB larger.

## Cause

The operators of a cached execution kept their row buffers.

## Fix

An execution that has written a row of over 32 KiB discards its operators when it closes.

## Cost

The next run of that statement builds them again.

## Test

`tests/regressions/cached_executions_retain_row_buffers.py`.
