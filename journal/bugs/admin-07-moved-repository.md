# ADMIN-7: An archiver overwrote another repository

## Found by

An independent model tester, report `recovery`.

## Symptom

After the directory was moved or mounted late, log files were replaced, and the status stayed
healthy.

## Cause

The lock was taken once, and files were written by path.

## Fix

Archivers, backups and `prune` check before each write that the lock file at the path is the one
that they hold. The archiver also checks the stored state. It then starts over with what is at the
path. The first version then wrote by path, so a swap just after the check still overwrote one file. Each
write and removal now opens the directory once, and both checks and changes it through that descriptor.

## Cost

One `stat` for each file, and one read of `state` each second.

## Test

`tests/regressions/archiver_overwrites_late_mounted_repository.py`,
`ArchiveCoverageTest.LockOfAMovedRepositoryAllowsNoWrite` and `ReplacementDuringAWriteLeavesTheOtherDirectoryUnchanged`.
