# ADMIN-2: A repository mixed two histories

## Found by

An independent model tester, report `backup`.

## Symptom

After a rollback of all disks, a restore gave balances that never existed, and an incremental backup
omitted changed pages.

## Cause

Entries were compared by position, which a restart from a copy repeats.

## Fix

Each epoch has a random id. The nodes compare the archive's last entries with their history in every
round and read, and the archiver refuses another history. A backup is incremental only if the nodes
confirm the start of the previous one. Two histories that were both written by earlier releases have
no ids, and a repository that has already mixed them is not detected.

## Cost

A full backup if a log has had over 256 epochs since the previous one.

## Test

`tests/regressions/archiver_mixes_histories_after_disk_rollback.py`,
`incremental_backup_omits_pages_after_rollback.py`.
