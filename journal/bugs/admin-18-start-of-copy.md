# ADMIN-18: `cluster start` on a copy printed the original's connection string

## Found by

An independent model tester, report `operations`.

## Symptom

The command exited with 0, and statements for the copy changed the original.

## Cause

Any reply at a node's address counted as that node's.

## Fix

A reply names its process, cluster file and data directory. For a local cluster, a reply that matches none of
them counts as `down`. The membership commands and `force-restart` refuse then too.

## Cost

None.

## Test

`tests/regressions/start_of_copy_reports_original_cluster.py`.
