# ADMIN-17: A node truncated its log past its own checkpoint

## Found by

An independent model tester, report `operations`.

## Symptom

A salvage from that disk never finished.

## Cause

T1 required the checkpoints of any four replicas, so the WAL no longer continued the pages beside it.

## Fix

Truncation also waits for the node's own checkpoint, until its logs are 384 MiB above the retention, so that a
stalled page store does not stop appends. `force-restart` refuses if no remaining page store is continued by
the logs.

## Cost

With a small `log_retention_mb`, up to one checkpoint more of log.

## Test

`TruncatedSalvageTest.WalContinuesALaggingPageStore`.
