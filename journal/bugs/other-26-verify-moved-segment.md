# OTHER-26: `cluster verify` reported a moved segment as incomplete

## Found by

An independent model tester, report `operations`.

## Symptom

It exited with 1 during a drain.

## Cause

It read the placement once.

## Fix

After a failure it reads the membership again, and repeats the segment if its replicas have changed.

## Cost

None.

## Test

`tests/regressions/verify_outlasts_timeout_and_move.py`.
