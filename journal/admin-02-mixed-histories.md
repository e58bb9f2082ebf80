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
same numbers of commits to the same pages pass. No further check was built: a record has a base version, but no before-image or
checksum of its page, so the mixed entries are also those of one history whose clients wrote these values.

The first check compared only the entries after the last backup, so it passed an incremental backup across
a rollback. It now starts at the chain's full backup, and compares the entries with the pages' versions too.
The first backup after an upgrade is full, so that no new chain inherits an undetected mixture.

Refusing every earlier archive that was interrupted would close the rest, but a restart of the archiver looks the same.

## Cost

A full backup if a log has had over 16,384 epochs since the previous one, and after the upgrade. A restore reads
the chain of an earlier release once more, with its log files.

## Test

`tests/regressions/archiver_mixes_histories_after_disk_rollback.py`,
`incremental_backup_omits_pages_after_rollback.py`, `RestoreSourceTest.RefusesEntriesOfTwoHistories` and
`RefusesAnIncrementalBackupOfAnotherHistory`, `ReleasedRepositoryTest.FirstBackupAfterTheUpgradeIsFull`.
`tests/known_issues/released_repository_mixes_histories.py` shows what remains.
