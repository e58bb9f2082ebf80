# Without commits, a node whose disk hung stayed `up`

## Found by

Independent model testers.

## Symptom

Three hung disks of an idle cluster were not reported, so a rolling restart would have continued.

## Cause

Only writes were timed.

## Fix

The disk also counts as stalled if reads of the page store are running and none has completed for 3 s. The background
scan supplies such reads. The age of the oldest read was rejected, because a long queue would look like a stall and
start a repair.

## Cost

A hung device that holds only `wal/` is still noticed only at the next write.

## Test

`tests/regressions/hung_disk_without_writes_is_up.py`
