# A caught error kept the advisory lock of its block

## Found by

Independent model testers, script `handler_keeps_advisory_lock.py`.

## Symptom

In a routine that cannot write, the lock stayed until the end of the transaction.

## Cause

Such a block has no savepoint, and restored only the settings.

## Fix

It also releases the transaction-level locks that it has taken.

## Cost

None.

## Test

The script in `tests/regressions`.
