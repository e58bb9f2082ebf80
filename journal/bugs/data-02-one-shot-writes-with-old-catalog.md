# DATA-2: a `READ COMMITTED` one-shot transaction wrote with an old catalog

## Found by

An independent model tester, report `histories`, and also `transactions` and `schema`.

## Symptom

A multi-statement query that read and then wrote was acknowledged across a schema change. Its row
was in a dropped tree, missing from a new index, or in violation of a new constraint.

## Cause

After a conflict, a long one-shot transaction ran as a `RowTransaction`, which renews its snapshot
for each statement. The session reloads the catalog only in interactive transactions.

## Fix

Buffered one-shot execution is deleted, so each execution has one snapshot and one catalog.
`prepare_commit` asserts that both have the same schema version.

## Cost

Long one-shot transactions that share leaves, such as concurrent bulk inserts into one index, take
turns instead of running side by side. Not measured again; journal/decisions/bulk-loading.md has the gain that
is lost.

## Test

`tests/regressions/read_committed_one_shot_loses_commit.py`
