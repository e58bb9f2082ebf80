# ADMIN-28: `prune` could not free a full disk

## Found by

An independent model tester, report `recovery`.

## Symptom

It failed with `No space left on device`.

## Cause

It rewrote manifests before it removed anything.

## Fix

It removes backups and log files first.

## Cost

None.

## Test

`ArchiveCoverageTest.PruneRemovesABackupWithoutWritingAFile`.
