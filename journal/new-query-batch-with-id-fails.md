# `SELECT txid_current(); TABLE t` gets `40001` (open)

## Found by

An independent model tester, report `snapshot-fixes`.

## Symptom

About 1 of 200 such messages failed beside an update on another writer. `9e4685c` passed 1,500, so this is a
regression.

## Cause

From reading: a batch of queries takes no current snapshot. Its id makes the commit a write, which then
confirms the lagging read.

## Fix

Not attempted.

## Cost

None.

## Test

`tests/known_issues/query_batch_with_id_fails.py` is expected to fail.
