# WRONG-31: `cluster verify` exited with 0 while a node was down

## Found by

An independent model tester, report `operations`.

## Symptom

It ignored a dead node that held logs but no segment.

## Cause

It called only the replicas of segments.

## Fix

After the comparison, it fails if any storage node of the cluster file is down.

## Cost

A dead node that has been replaced fails the command until it is removed.

## Test

`tests/regressions/verify_passes_with_storage_node_down.py`.
