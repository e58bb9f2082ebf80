# OTHER-5: a buffered one-shot transaction got `40001` without a re-execution

## Found by

An independent model tester, report `transactions`, and also `histories`.

## Symptom

A long one-shot transaction failed in its second execution, although `quorate.max_retries` was 100.

## Cause

`execute_buffered` returned the failure of `RowTransaction::confirm_statement` to the client.

## Fix

That mode is deleted; see [DATA-2](data-02-one-shot-writes-with-old-catalog.md).

## Cost

As for DATA-2.

## Test

`tests/regressions/buffered_one_shot_not_reexecuted.py`
