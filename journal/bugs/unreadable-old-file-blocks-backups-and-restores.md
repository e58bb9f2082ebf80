# One unreadable file that nothing needs fails backups and restores

## Found by

An independent model tester, script `unreadable_old_file_blocks_backups_and_restores.py`.

## Symptom

`EIO` in an obsolete `end` file failed `backup --full` and stalled a restarted archiver. `EIO` in an
old log file failed the restores to later times. No release has this bug.

## Cause

The [fix of pruning](prune-removes-the-only-good-backup.md) made every failed read fatal, also of
files that the command can do without.

## Fix

Two reads are provably needless: a copy of the state that a later one supersedes, and the last log
file for a restore that ends before it. The samples of a restore, the last commit time and the files
of an interrupted backup go through `read_optional_files`. It continues with a warning only if the read
fails before and after a successful read of `state`, so an outage still fails the command.
Pruning is unchanged.

## Cost

As with a damaged file, a clock step that only the unreadable file shows goes unnoticed, and an
unfinished backup starts over.

## Test

The script in `tests/regressions`, `PruneTest.UnreadableOlderCopiesOfTheStateAreNeedless` and
`UnreadableLogFileFailsOnlyTheRestoresThatNeedIt`. `FailedReadOfAStateCopyIsNoAbsence` required the
failure although `state` was newer. It now requires it with an older `state`, and with none.
