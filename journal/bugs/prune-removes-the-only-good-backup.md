# Pruning removes the only good backup after a read error

## Found by

An independent model tester, script `prune_skips_verification_after_read_error.py`.

## Symptom

The backup that stays had a damaged page file, and the older backup's manifest got `503` for 4 s.
`repository prune` removed the older backup and exited with 0. Nothing could be restored.

## Cause

Pruning verified the remaining backup only if it could read a manifest of an older one, and took any
read error for damage. Nine other reads of the repository also took an error for a damaged or
absent file: the start and the history of an interrupted backup, the test of whether it can resume,
the copies of the state, the archiver's check for a replaced state, the last commit time, the samples
and the optional log files of a restore, its search for an earlier backup, and its test for an
unrecorded gap. A directory listing gave size 0 to a file whose `stat` had failed.

## Fix

Pruning verifies whenever it will remove or supersede a backup, and reads no manifest outside the
remaining chain. A storage reports a file that is certainly absent as `kDataCorrupted`, and
`ignore_damage` is the one way to continue without a file (B13). Every other error fails the command.

A page file of an unfinished backup that cannot be read is still copied again, which loses nothing.

## Cost

A file with a permanent read error failed those commands, which [needed another fix](unreadable-old-file-blocks-backups-and-restores.md). Pruning also verifies
when the older backups are unfinished or damaged.

## Test

`PruneTest.VerifiesTheRemainingBackupIfOlderManifestsAreUnreadable`, `PruneTest.FailedReadOfAStateCopyIsNoAbsence`,
`tests/regressions/prune_skips_verification_after_read_error.py`.
