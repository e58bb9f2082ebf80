# A migration that converts rows misses a concurrent insert

## Found by

An independent model tester, script `migration_misses_concurrent_write.py`.

## Symptom

A transaction renamed `euros` to `cents` and multiplied the values. A concurrent insert of 7 euros was stored as 7 cents. A backfill after
`SET DEFAULT`, a correction after `NOT VALID` and a copy after a rename also missed the row.

## Cause

A migration that had read a table excluded its concurrent writes only if it discarded data, reused a name or changed triggers.

## Fix

It also excludes them after a change of the table's name, or of a column's name or default, and for a new `NOT VALID` constraint. Counting every change
of a column failed `TransactionCanCorrectRowsBeforeAddingTheConstraint`: a proposal already enforces `SET NOT NULL` on concurrent writes.
Comparing constraints by name missed one that replaces another (`migration_of_replaced_constraint_misses_write.py`, by a second tester).

## Cost

Such a migration gets `40001` beside a write, and its retry freezes the table. DDL without a query of the table is unchanged.

## Test

`tests/regressions/migration_misses_concurrent_write.py`
