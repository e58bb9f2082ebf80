# An `EXISTS` does not narrow a nested `LATERAL` item (open)

## Found by

An independent model tester, report `self-join-fixes`.

## Symptom

`FROM routes, depots CROSS JOIN LATERAL pg_try_advisory_lock(...)` with an `EXISTS` on `routes` takes 100 locks for two rows.

## Cause

[A fix for claims](new-lateral-claim-with-exists-exceeds-limit.md) caused it. `follows_volatile_lateral` compares with the left input of
the item's own join, not with every input that is written before it.

## Fix

None was attempted. That fix is kept, because without it a `DELETE` can empty its table.

## Test

`tests/known_issues/exists_does_not_narrow_nested_lateral.py` is expected to fail.
