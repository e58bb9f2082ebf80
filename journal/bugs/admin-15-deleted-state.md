# ADMIN-15: Deleting `state` made a backup unrestorable

## Found by

An independent model tester, report `backup`.

## Symptom

The backup of an idle cluster failed with `cannot open .../state`.

## Cause

Only log files were searched for a copy, and an idle cluster has none.

## Fix

A backup stores the state at its end. The newest copy is used; for an earlier release's backup, that
in its manifest.

## Cost

One small file for each backup.

## Test

`ArchiveCoverageTest.RestoresABackupWithoutAStateOrALogFile`,
`tests/regressions/deleted_state_makes_backup_unrestorable.py`.
