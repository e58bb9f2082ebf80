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
confirm the start of the previous one.

Entries of earlier releases have no ids, so a restore checks their contents: epochs, low-water marks,
dependencies and page versions must continue each other (`ContinuityCheck`). Two histories that made the
same numbers of commits to the same pages pass. Nothing in such an archive differs from a real history.

## Cost

A full backup if a log has had over 16,384 epochs since the previous one.

## Test

`tests/regressions/archiver_mixes_histories_after_disk_rollback.py`,
`incremental_backup_omits_pages_after_rollback.py`, `RestoreSourceTest.RefusesEntriesOfTwoHistories`.
`tests/known_issues/released_repository_mixes_histories.py` shows what remains.
