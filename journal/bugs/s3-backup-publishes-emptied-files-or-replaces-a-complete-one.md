# A backup to S3 publishes emptied files, or replaces the last complete backup

## Found by

An independent model tester, scripts `s3_retry_without_lock_publishes_emptied_backup.py` and
`s3_not_found_reply_replaces_complete_backup.py`.

## Symptom

A backup that had lost its lock reported a verified backup whose files a successor had emptied. After
one false `404`, a backup overwrote the previous manifest, and the times between the two were lost.

## Cause

The lease was checked once, and the client then repeated the `PUT` for up to 93 s. Its condition
`If-None-Match` still held, because the successor had changed only the other files. Every `404`
counted as an absent object.

## Fix

The lease is checked before every try. That cannot stop a request that is delayed in the network, so
a backup first stores its manifest as `pending-manifest`. The manifest is sent only under a lease
that was valid after that write, so every successor finds the copy, and completes that backup instead
of starting it over (B12). A placeholder manifest would also have been a fence, but each listing of
the backups would have had to read every manifest.

A `404` counts only if a listing of that key is empty too, and is otherwise repeated like a `503`
(B13). A backup refuses to start in a directory that has a manifest.

## Cost

One more file for each backup, and one listing for each read of an absent object.

## Test

`BackupRestartTest.BackupWhoseManifestMayBeInFlightIsCompleted`,
`BackupRestartTest.DelayedPendingManifestOfAReplacedBackupIsIgnored`, and both scripts in `tests/regressions`.
