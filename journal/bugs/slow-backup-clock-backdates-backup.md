# A slow clock of the backup command backdated a first backup

## Found by

An independent model tester, report `restore-fixes`.

## Symptom

A restore to a time before the backup was accepted, and held a later `DELETE`.

## Cause

Without an archived commit, only the command's own clock dated the backup.

## Fix

The backup is dated no earlier than a time that both the writers and the storage nodes had reached after the copy.

## Cost

Also on an idle cluster, the backup waits for the difference, and fails if it exceeds 60 s.

## Test

`tests/regressions/slow_backup_clock_backdates_first_backup.py`.
