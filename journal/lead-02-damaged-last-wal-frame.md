# LEAD-2: Damage in the last WAL frame of four replicas loses a commit silently (open)

## Found by

An independent model tester, report `core-histories`.

## Symptom

With one zone down, a changed byte in the last frame of the four other WALs loses that commit without a
report. That is beyond the limit of three damaged replicas.

## Cause

A last frame with a wrong checksum is taken for a torn write.

## Fix

None. A power loss under load can tear the last frame of all six WALs, and the cluster must then restart by
itself. A sector that was never written and one that was damaged later can have the same bytes, so only a
second durable write before each acknowledgement could tell the two apart, and damage to both would hide the
loss again.

## Cost

None.

## Test

`tests/known_issues/damaged_last_wal_frame_loses_commit.py` is expected to fail.
