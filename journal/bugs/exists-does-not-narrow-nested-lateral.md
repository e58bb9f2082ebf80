# An `EXISTS` does not narrow a nested `LATERAL` item

## Found by

An independent model tester, report `self-join-fixes`.

## Symptom

`FROM routes, depots CROSS JOIN LATERAL pg_try_advisory_lock(...)` with an `EXISTS` on `routes` takes 100 locks for two rows.

## Cause

[A fix for claims](lateral-claim-with-exists-exceeds-limit.md) caused it. `follows_volatile_lateral` compares with the left input of
the item's own join, not with every input that is written before it.

## Fix

`follows_volatile_lateral` is deleted, because [the item now runs once for each driving row](../decisions/single-evaluation.md) in any join order.
The planner also flattens `a, b JOIN LATERAL c` into one chain, and applies an `EXISTS` on the earlier items first.
Without that, a `LEFT JOIN LATERAL` ran 30 times for two rows.

## Test

`tests/regressions/exists_does_not_narrow_nested_lateral.py`
