# A restore accepted a full backup of 0.2.0 with two histories

## Found by

An independent model tester, with `restore_accepts_resumed_backup_of_two_histories.py`.

## Symptom

The result had a row of a discarded history, and the exit code was 0.

## Cause

That release resumed a backup after a rollback of all disks, and the check exempted every commit until the end of a
full backup.

## Fix

A marker among the entries that the backup requires makes it unverified.

## Cost

A backup of 0.2.0 during which a writer restarted needs `--accept-unverified-history`.

## Test

`RestoreSourceTest.RestartDuringAFullBackupWithoutEpochIdsNeedsTheOption`
