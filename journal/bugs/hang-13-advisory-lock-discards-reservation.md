# HANG-13: a retry that started with an advisory lock lost its reservation

## Found by

An independent model tester, report `histories`.

## Symptom

All its retries got `40001`.

## Cause

The new snapshot after the lock began a new transaction in the runner.

## Fix

It continues the transaction (`continues_transaction`) and reserves the pages again. The wait for
the lock holds no reservation, because the holder may need those pages.

## Cost

None.

## Test

`PromptRetryTest`
