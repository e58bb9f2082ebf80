# One stalled disk stalled a page backup

## Found by

An independent model tester, with `stalled_disk_stalls_backup.py`.

## Symptom

A backup of 45 s had not ended after 150 s.

## Cause

The stalled node had waited longest, so it got the next scan 250 ms after each timeout, and each timeout doubled the
next.

## Fix

While another replica works, a node is avoided for 20 times the duration of its failed scan, up to 3 minutes. Only a
second timeout for the same pages doubles the timeout.

## Cost

None.

## Test

`tests/regressions/stalled_disk_stalls_backup.py`, `SourceSchedulerTest.AvoidsAReplicaAfterATimeoutWhileAnotherWorks`
