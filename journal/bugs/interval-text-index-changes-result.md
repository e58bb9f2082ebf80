# An index on `interval::text` changed the result of a query

## Found by

An independent model tester, report `parcel-record`.

## Symptom

With `IntervalStyle = iso_8601`, `WHERE duration::text = 'P1D'` missed its row, and a `DELETE` removed a row that
did not satisfy its condition.

## Cause

The index holds the text in the [default style](wrong-26-generated-interval-text.md), but the planner matched it to
an expression that the session evaluates in its own. Predicates of partial indexes had the same fault, and so had
`regtype::text`, which depends on `search_path`.

## Fix

No scan uses an index with such a key or predicate, whatever the settings are, so cached plans stay right.
Refusing the index, as PostgreSQL does, would break backups of release 0.1.0.

At first, writes still computed a `regtype::text` key with the session's `search_path`, so a deleted row could keep its entry.
`DefaultFormatScope` now fixes the path too. A rename of the type had the same effect, so each change to the names of types
rebuilds these indexes in its transaction.

## Cost

Such an index serves only uniqueness and `ON CONFLICT`. Queries use another index or scan the table.

## Test

`tests/regressions/interval_text_index_changes_result.py` and `StoredDefinitionTest`.
