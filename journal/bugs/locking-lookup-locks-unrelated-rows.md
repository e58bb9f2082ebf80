# An `UPDATE` of two rows locked a whole table through a lookup

## Found by

An independent model tester, report `join-portal-fixes`.

## Symptom

A concurrent update of other rows changed none, or stored NULL, because its `SKIP LOCKED` lookup found no row.

## Cause

The [fix for claims](lateral-claim-exceeds-limit.md) treated every input with a locking clause as volatile.

## Fix

Only a *claim* counts: it locks a table that the statement changes, and has a `LIMIT`, an aggregate, a window or `DISTINCT`.

## Cost

None.

## Test

`tests/regressions/locking_lookup_locks_unrelated_rows.py`
