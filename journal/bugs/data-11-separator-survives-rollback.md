# DATA-11: A separator survives ROLLBACK TO

## Found by

An independent model tester, report `storage`.

## Symptom

After a timeout and `ROLLBACK TO`, a transaction committed an index whose parent page pointed to a page that did not exist. A second tester showed the same on a table's own tree, which loses rows.

## Cause

A write that failed between a split and the update of the parent left the separator in `unposted_splits_`. The
rollback kept it, and the next write posted it.

## Fix

A rollback clears the list. An operation that finds it non-empty fails with `XX000`. That is not a `CHECK`,
because any statement that ran in a failed block would reach it.

## Cost

None.

## Test

`PrivateStateTest.RollbackDiscardsTheSeparatorsOfAnInterruptedWrite`
