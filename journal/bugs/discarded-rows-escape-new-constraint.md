# A migration discarded a concurrent row that its new constraint or partition should have seen

## Found by

An independent model tester: `new_partition_and_discarded_default_lose_insert.py`.

## Symptom

A migration added a partition and dropped, truncated or detached the default one. A concurrent insert in the new bounds committed too, and its row was gone.
Likewise, a new constraint followed by the removal of its table or column succeeded over a concurrent violation.

## Cause

The scan of a new constraint is untracked, because the commit repeats it. The commit repeats nothing for rows or columns that the transaction discards.

## Fix

`Proposer::add_removals` locks or freezes a scanned table whose rows are discarded, and `TRUNCATE` publishes no early freeze for it. The drop of a column with a new constraint makes the scans count as reads.

## Cost

Such a migration loses to any concurrent write of the table, and commits by its retry.

## Not covered

From reading the code: a transaction that drops its new constraint first, and then the column.

## Test

The script, and `new_constraint_before_removal_loses_write.py`.
