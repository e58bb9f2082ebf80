# `setval` of an unrelated sequence failed a waiting block's `INSERT`

## Found by

An independent model tester, script `unrelated_setval_fails_waiting_insert.py`.

## Symptom

An `INSERT` with a serial key got `40001` for a concurrent schema change. This was a regression of 9bdef840.

## Cause

Since that commit, a new range reads its counter at the transaction's snapshot. `setval` marks the tree of the counters, and
`WaitingStatement::has_changed_read` took the mark of any tree that it had read for a possible drop.

## Fix

That check skips `kDefinitionNeutralTrees`, which are never dropped.

## Cost

None.

## Test

The script, in `tests/regressions`.
