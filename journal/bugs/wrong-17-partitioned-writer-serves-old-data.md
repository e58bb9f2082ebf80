# WRONG-17: A partitioned writer served old data after `remote_apply` or `REVOKE` had returned

## Found by

An independent model tester, report `commit-path`.

## Symptom

It answered with the old value, also for a revoked role.

## Cause

C2 stopped waiting for a writer whose log was closed. That writer takes snapshots until 1 s after its last
`sync_logs`.

## Fix

C2 also waits until 1 s after the waiting writer has applied the marker that ended another writer's epoch. The
other's last round started before that marker was chosen.

## Cost

Within 1 s of another writer's exit or epoch loss, a schema change or `remote_apply` commit waits for the rest
of that second.

## Test

`UnlinkedWriterTest.SchemaChangeOutlastsTheSnapshotsOfAClosedEpoch`.
