# A backup over a slow link never finished

## Found by

An independent model tester, report `operator-faults`.

## Symptom

At 1 MB/s, a backup of 40 MB received 160 MB and stored nothing.

## Cause

The concurrent scans shared the link, so each exceeded its fixed timeout of 10 s and was repeated.

## Fix

The backup doubles the timeout whenever a scan exceeds it, up to 160 s.

## Cost

After a timeout, the backup waits longer for the next silent node. Its status queries still need bandwidth:
at 80 KB/s for six storage nodes, 1 MB had not arrived after 50 s.

## Test

`tests/regressions/backup_over_slow_link_never_finishes.py`.
