# Restored archive holds kept the logs of all nodes

## Found by

An independent model tester, report `follow-up-fixes`. No release has this bug.

## Symptom

The restart of one node renewed an expired hold everywhere. After an upgrade, each WAL grew to 126 MiB with
`log_retention_mb = 16` and a current archiver.

## Cause

A hold from the marker file was reported as a fresh contact. An old marker lists no ids, so no archiver
replaced its hold.

## Fix

A restored hold is not reported. That of unknown archives at first ended 5 s after the first archiver's contact,
which gave a second repository a gap if its archiver started later (BAK4). It lasts 30 minutes again, now that
[a hold's WAL is bounded](backup-lets-wal-exceed-retention.md).

## Cost

For 30 minutes after the upgrade, each node keeps up to `log_retention_mb` of entries.
After a full restart, a new node learns of a hold only once the archiver has reached some node.

## Test

`ArchiveHoldsTest`
