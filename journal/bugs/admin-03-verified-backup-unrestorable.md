# ADMIN-3: A verified backup restored to no time

## Found by

An independent model tester, report `backup`.

## Symptom

After a gap directly behind a backup, every time was refused. With clock skew, `prune` removed the
only backup that restored.

## Cause

The manifest's consistent time was raised beyond the time for which the backup had waited.

## Fix

The backup also waits for that time. An existing manifest with a later time is used for the last
time before the gap. `prune` replays to the time that a restore accepts. `repository status` lists
no times for a backup with a missing file.

## Cost

A backup under load takes up to a second longer, plus the lead of the writers' clocks.

## Test

`ArchiveCoverageTest.RestoresABackupWhoseConsistentTimeFollowsAGap`,
`PruneKeepsTheOnlyBackupThatRestores`.
