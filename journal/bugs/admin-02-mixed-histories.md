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

A restart of the archiver, or an idle period, looks the same as a rollback between histories of equal shape. A restore
therefore refuses to pass a pause of 100 ms between commits, or absent log files, without `--accept-unverified-history`.
Refusing every file without ids was rejected, because two cases need no option: the commits of one full backup, and logs
that are still in their first epoch, which no start from a copy of a used volume repeats. Not covered are a full backup that
an earlier release resumed across a rollback, and a volume that was created twice from one cluster file.

Files of a copied repository that followed a copy of the cluster have the same `archive_id`, and passed if their indexes
fitted. Consecutive log files and backups must now agree on their epoch ids.

## Cost

A full backup if a log has had over 16,384 epochs since the previous one, and after the upgrade. A restore reads
the chain of an earlier release once more, with its log files.

## Test

`tests/regressions/archiver_mixes_histories_after_disk_rollback.py`,
`incremental_backup_omits_pages_after_rollback.py`, `RestoreSourceTest.RefusesEntriesOfTwoHistories` and
`RefusesAnIncrementalBackupOfAnotherHistory`, `ReleasedRepositoryTest.FirstBackupAfterTheUpgradeIsFull`.
`released_repository_mixes_histories.py`, `RestartedLegacyClusterTest` and `RefusesFilesOfACopyThatFollowedAnotherHistory`.
