# WRONG-18: A storage node in no quorum was `up`

## Found by

An independent model tester, report `operations`.

## Symptom

A partitioned node, or one with a full disk, answered `/ready` with 200.

## Cause

Readiness came from flags that recovery sets once.

## Fix

It also requires a disk that is not stalled, and an answered `sync_logs` round within 2 s.

## Cost

Without a quorum, the remaining nodes are `recovering` too.

## Test

`tests/regressions/isolated_storage_node_reports_ready.py`.
