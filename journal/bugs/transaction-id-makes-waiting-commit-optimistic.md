# After a rolled-back transaction id, a waiting commit counted as optimistic

## Found by

An independent model tester, script `transaction_id_makes_waiting_commit_optimistic.py`.

## Symptom

Among waiting sessions, a block got `40001` for a row that it had only read.

## Cause

The background commit that records an abort had no mark (Q4). The next commit on its lane passed that write on to all its pages, if it allocated one or the lane had outgrown its root.

## Fix

That commit is marked, and so is the one that erases expired notifications.

## Cost

None.

## Test

The script, in `tests/regressions`.
