# A failed `access` call made a backup overwrite the previous one

## Found by

An independent model tester, report `platform`.

## Symptom

The command exited with 0, and the times of the previous backup were no longer restorable.

## Cause

Every error of `access` counted as a missing manifest.

## Fix

The repository uses `probe_path`, which fails for errors other than absence.

## Cost

None.

## Test

`ArchiveCoverageTest.InaccessibleManifestDoesNotMakeABackupUnfinished`.
