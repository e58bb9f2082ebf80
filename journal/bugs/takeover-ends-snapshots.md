# HANG-5: A paused writer loses its snapshots while another process holds its slot

## Found by

Independent model testers, with the scripts below.

## Symptom

A transaction on a paused writer got `72000` if a replacement had run during the pause.

## Cause

Storage kept one hold per slot, which the replacement's first heartbeat overwrote.

## Fix

A storage node that has itself closed a writer's connection, because it was silent or replaced, keeps that process's hold beside
its successor's, and repeats it to its peers.

Keeping every predecessor's hold was rejected: each restart of a writer would delay collection by 30 minutes.

## Cost

That delay now follows the replacement of a process that was paused or cut off, or whose machine has lost power.

## Test

`tests/regressions/replaced_process_loses_snapshot.py`, `SnapshotRetentionTest.HoldOutlastsATakeoverUnlessItsProcessHasClosedTheConnection`
