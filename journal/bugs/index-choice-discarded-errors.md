# The choice of an index or partition discarded an error, and half a statement committed

## Found by

An independent model tester, scripts `index_choice_discards_constraint_violation.py`, `partition_pruning_discards_constraint_violation.py`, `scalar_subquery_with_several_rows_uses_first.py`.

## Symptom

With two usable indexes, or on a partition key, `column = (SELECT ...)` lost the error of its subquery. A duplicate unique key or
half of the writes of a function committed, and `DELETE` used the first of several rows.

## Cause

The estimate of `Cheapest Of` and partition pruning evaluated search keys, and ignored errors of the classes 21 to 23. They assumed that
the next evaluation fails again. But writes remained, and subqueries and common tables kept their partial results.

## Fix

`evaluate_early` is the one place that defers such an error, and only for an expression whose nodes are all on a list of stateless kinds.
The error of a subquery or routine ends the statement. The search filter of `SKIP LOCKED` ignored every error of a `STABLE` routine in the
same way, and now evaluates only stateless expressions.

Two options were rejected without being built. Not evaluating such keys would lose pruning by a subquery, and leave the choice without the estimate of
what is usually the best index. Storing the error in the subquery is not enough, because no row may need the value again.

## Cost

A failing subquery in a search key fails the statement even if another index would have found no row, as it does with one index.
A `SKIP LOCKED` search does not use a condition with a routine to narrow its conflicts.

## Test

`tests/sql/scripts/failing_search_keys.sql`, and the scripts in `tests/regressions`.
