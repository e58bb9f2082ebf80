# A damaged WAL of the only survivor prevented a salvage

## Found by

An independent model tester, report `disk-fixes`.

## Symptom

`force-restart` failed with `every remaining replica of log 1 is empty`, although no writer had used that log.

## Cause

Damage makes all 16 logs of a WAL count as lost, and a lost log without entries was refused. The fix of
[LEAD-2](lead-02-damaged-last-wal-frame.md) extended that from middle frames to the last one.

## Fix

A log counts as unused if the survivors hold entries, but neither a WAL nor a checkpoint shows one of that log.

## Cost

A salvage accepts the loss of a log that was first used after the survivors' last checkpoints.

## Test

`DamagedSalvageTest`.
