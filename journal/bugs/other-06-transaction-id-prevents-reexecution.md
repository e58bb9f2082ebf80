# OTHER-6: a one-shot transaction with an id was not re-executed after an epoch loss

## Found by

An independent model tester, report `commit-path`.

## Symptom

It got `40001` after its first execution.

## Cause

`record_commit` failed inside the body, which the runner does not take for a loss.

## Fix

The session executes it again with a new id, up to `quorate.max_retries` times.

## Cost

None.

## Test

`ReexecutionTest.OneShotGetsANewIdAfterItsEpochHasEnded`
