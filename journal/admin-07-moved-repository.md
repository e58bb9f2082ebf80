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
path. A swap between that check and the creation of the temporary file is not detected.

## Cost

One `stat` for each file, and one read of `state` each second.

## Test

`tests/regressions/archiver_overwrites_late_mounted_repository.py`,
`ArchiveCoverageTest.LockOfAMovedRepositoryAllowsNoWrite`.
