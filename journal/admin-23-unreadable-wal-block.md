# ADMIN-23: One unreadable WAL block kept a restarted cluster down

## Found by

An independent model tester, report `storage`.

## Symptom

The node exited at its start, and the other five waited for it.

## Cause

Only the page store took a read error for damage.

## Fix

A WAL file that opens but cannot be read is a gap at the end of the WAL, so the replicas count as lost and
copy their logs. The file stays until the logs are truncated past it.

## Cost

The readable frames of that file are not used, also in a salvage.

## Test

`WriteAheadLogTest.UnreadableFileIsAGapAndKeepsItsSequenceNumber`.
