# The catalog omitted the collation of a view's column

## Found by

An independent model tester, as a lead without a script.

## Symptom

`attcollation` and `collation_name` showed the default for a column with the collation `C`, and `LIKE` copied that default. Queries of the view were right.

## Cause

Only tables stored the collations of their columns.

## Fix

`CREATE VIEW` stores them too.

## Cost

A view of an earlier release shows the default until it is replaced.

## Test

`tests/sql/scripts/view_collations.sql`, which fails without the fix.
