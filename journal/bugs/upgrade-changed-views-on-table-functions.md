# An upgrade changed or broke views on a function with a composite column

## Found by

An independent model tester, script `upgrade_changes_views_on_table_functions.py`.

## Symptom

A view of 0.4.0 with column aliases returned another column. Others failed, and so did `pg_dump` and logical restores. No release had this bug.

## Cause

A view is stored as text. The fix that keeps a composite column of `RETURNS TABLE` changed the meaning of that text.

## Fix

That fix is undone inside views. Neither the catalog nor a logical backup says which release wrote the text of a view, and both meanings can have the same column types.

## Cost

A new view got the fields instead of the column too, until [views had a syntax version](new-view-had-old-meaning.md).

## Test

`ReleasedDefinitionTest.ViewKeepsTheFieldsOfACompositeColumnAlsoInABackup`.
