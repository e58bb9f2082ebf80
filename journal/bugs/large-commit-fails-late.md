# Without a quorum, a large commit failed after 320 ms per MiB

## Found by

An independent model tester, report `core-histories`.

## Symptom

`57P03` came after 22 s instead of the documented 10 s.

## Cause

The vote timeout allows for a slow transfer to working replicas.

## Fix

An attempt whose quorum needs nodes that have been silent for 3 s fails after 4 s plus 80 ms per MiB.

## Cost

None.

## Test

`tests/regressions/large_commit_without_quorum_fails_late.py`.
