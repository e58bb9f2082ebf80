# A second `LOCK TABLE` got `40001` after its wait

## Found by

An independent model tester, script `table_lock_holder_gets_needless_conflict.py`.

## Symptom

`LOCK jobs; LOCK results` failed if it waited for a holder of `results`, although nobody had written either table.

## Cause

The end of that holder is a schema change, across which the snapshot of the first `LOCK` cannot move.

## Fix

If only such statements precede, and no savepoint, the transaction takes a new snapshot and reads its locked tables again.

The script's other case remains: a `SHARE` holder that only reads loses to one that has written another table. That commit must lock the leaves of the table
against the writers that have not applied it, and the first holder cannot tell this from a write.

## Cost

Each further `LOCK` reads the earlier tables again.

## Test

`tests/regressions/second_table_lock_fails_after_wait.py`.
