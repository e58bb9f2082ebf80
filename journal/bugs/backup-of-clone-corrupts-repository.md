# A backup of a copy of the cluster entered the original's repository

## Found by

An independent model tester, report `operator-faults`.

## Symptom

The backup and a restore exited with 0. The result had the copy's rows, and lacked an acknowledged one.

## Cause

Only the archiver compared histories, and a backup runs none if another process holds the archive's lock.

## Fix

A backup has its own nodes confirm the archive's last entries, once the archive has reached their logs at its
start, so that a resumed backup finds no page file of the copy. It does so again once the archive includes every entry that wrote its pages.

## Cost

Two status queries for each backup. A copy that is only behind is refused after 60 s.

## Test

`tests/regressions/backup_of_clone_corrupts_repository.py`.
