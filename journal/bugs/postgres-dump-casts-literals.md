# PostgreSQL's dump did not load if it cast a literal to a domain or a row type

## Found by

A lead of an independent model tester.

## Symptom

`tags = '{}'::tag[]` in a generated column or an index gave `42P17`, and `f('(1)'::hubs)` in a default or a `CHECK` gave `0A000`.
Both definitions work as users write them, without the cast.

## Cause

A cast to a domain is not immutable, because its constraints can change. Stored SQL cannot name the row type of a table.

## Fix

While a dump is loaded, the first cast becomes one to the base type. The second is removed if the literal then gets the same type.

## Cost

The domain's constraints are not checked for that literal, as without the cast. A row cast that selects an overload, and a cast
of a single value to a domain with a type modifier, are still refused. So is a row cast of `NULL`, or in a view or a trigger condition:
`tests/known_issues/postgres_dump_casts_more_literals.py`.

## Test

`tests/regressions/postgres_dump_casts_literals.py`
