# After a timeout, psycopg's `executemany` always got `26000`

## Found by

An independent model tester, in a test of the fix of DATA-17. No release has this bug.

## Symptom

The statement that the timed-out batch had prepared did not exist.

## Cause

Discarding the output of the execution also undid its Parse messages.

## Fix

That of [OTHER-3](other-03-failed-commit-drops-statement.md).

## Cost

None.

## Test

`tests/regressions/timeout_drops_prepared_statement.py`
