# A queue function inside a waiting query got `40001`

## Found by

An independent model tester, script `queue_function_in_query_gets_conflict.py`.

## Symptom

`INSERT INTO results SELECT * FROM take_jobs()` failed after an earlier write, if the writer lacked a recent job.

## Cause

The nested search requested a sync point of its own, and a difference failed the transaction although the statement
could be repeated.

## Fix

A search in a repeatable statement requests none. `confirm_execution` compares it.

## Cost

None.

## Test

The script is in `tests/regressions`.
