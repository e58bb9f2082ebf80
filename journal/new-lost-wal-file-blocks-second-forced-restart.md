# After a forced restart without a zone, one lost WAL file makes the next one refuse (open)

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: after a forced restart on four nodes, one loses the WAL file that records it. The next
`force-restart` refuses, and reports different histories.

## Cause

A regression of the fix of [ADMIN-6](admin-06-salvaged-disk.md). Only three nodes can send the list of forced
restarts, so the fourth never adopts it, and counts as another history. This comes from reading the code.

## Fix

Not attempted.

## Test

`tests/known_issues/lost_wal_file_blocks_second_forced_restart.py`, an expected failure.
