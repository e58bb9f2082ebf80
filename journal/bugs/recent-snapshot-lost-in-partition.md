# A snapshot taken just before a partition gets `72000`

## Found by

An independent model tester, report `core-histories`.

## Symptom

After a partition of 70 s, a transaction that had started just before it could not read a busy row.

## Cause

Only snapshots older than 1 s get a long hold, and the hold of the last heartbeat expires after
one minute. Since [HANG-2](hang-02-page-history-grows.md), 5 s suffice on a page with over 4,096 later
versions.

## Fix

By S4, a writer that has been silent for 5 s takes no more snapshots, so a `sync_logs` round that starts then
bounds all that it has. Storage keeps the versions from its last reported snapshot to that bound for 30 minutes,
and collects the later ones. A node that restarts learns this range from its peers, or else keeps every version
up to a bound of its own. Snapshots therefore also survive a restart of all storage nodes during a partition.

## Cost

After any writer stops, the page versions of its last 5 s stay for 30 minutes or until it restarts, instead of
one minute. So does the space of a table that existed then and is dropped meanwhile.

In one run of 320 s with 600 updates/s of a 2 KB row and a killed writer, a page store stayed between 30 and
100 MB without a trend, against 15 to 52 MB without the kill. Its node used 1.7 times the CPU.

## Test

`SnapshotRetentionTest.{NewSnapshotOfABusyPageSurvivesALongPartition,SnapshotSurvivesARestartOfAllStorageNodes}`.
