# ADMIN-23: One unreadable WAL block kept a restarted cluster down

## Found by

An independent model tester, report `storage`.

## Symptom

The node exited at its start, and the other five waited for it.

## Cause

Only the page store took a read error for damage.

## Fix

A WAL file that opens but cannot be read is a gap at the end of the WAL, so the replicas count as lost and
copy their logs.

A tester found that the first version lost commits after a transient error on all six nodes: their new state
records superseded the file. The WAL is now not written until three peers of every log have reported intact
disks. Without them, the process restarts after 10 s and reads the file again.

The first version also kept the file. Once readable again, it was replayed after the newer ones, which rolled
the node back. It is now removed before the first write.

## Cost

The readable frames of that file are not used, also in a salvage.

## Test

`WriteAheadLogTest.UnreadableFileIsAGapAndIsRemovedBeforeAnyWrite`.
