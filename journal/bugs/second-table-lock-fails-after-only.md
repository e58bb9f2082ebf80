# A second `LOCK TABLE` got `40001` after `LOCK ONLY`

## Found by

An independent model tester, as a lead.

## Symptom

`LOCK ONLY charges; LOCK refunds` failed if another session added a partition below `charges` between the two statements.

## Cause

The second statement [takes a new snapshot](second-table-lock-fails-after-wait.md), and required that each locked table still has the same partitions.

## Fix

It requires that only of the tables that were named without `ONLY`.

## Cost

None.

## Test

`tests/regressions/second_table_lock_fails_after_only.py`.
