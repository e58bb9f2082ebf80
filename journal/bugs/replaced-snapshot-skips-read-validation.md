# A replaced snapshot loses the validation of earlier reads

## Found by

Independent model testers, scripts `replaced_snapshot_skips_read_validation.py` and `replaced_snapshot_skips_large_transaction_reads.py`.

## Symptom

A `REPEATABLE READ` transaction with `FOR UPDATE` committed although a row that it had read had changed.

## Cause

After a move, the pages do not record the leaves of buffered reads. `move_to_pages` repeated only the reads that were already validated, and the lock came later.

## Fix

It also repeats the other reads from the second statement on.

## Test

Both scripts in `tests/regressions`
