# A WAL file that became readable again rolled its node back

## Found by

An independent model tester, report `backup-fixes`.

## Symptom

After read errors on one node at a time, a later crash of all nodes silently lost 50 acknowledged rows.

## Cause

A regression of the fix of [ADMIN-23](admin-23-unreadable-wal-block.md), in no release. The unreadable files
stayed, and had higher numbers than the new one, so they were replayed after it.

## Fix

An unreadable file is removed before the first write.

## Cost

None.

## Test

`WriteAheadLogTest.UnreadableFileIsAGapAndIsRemovedBeforeAnyWrite`.
