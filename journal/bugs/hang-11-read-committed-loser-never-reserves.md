# HANG-11: a slow `READ COMMITTED` loser never got a reservation

## Found by

An independent model tester, report `commit-path`.

## Symptom

A transaction of over 500 ms that updated a busy row failed in every retry.

## Cause

Only a conflict of the placement was recorded as a loss, not the `40001` of a statement or of a
confirmation.

## Fix

Every `40001` of an interactive transaction ends in `record_interactive_loss`. If the failure names
no page, a checked leaf that has changed counts as the lost one.

## Cost

None.

## Test

`PromptRetryTest`
