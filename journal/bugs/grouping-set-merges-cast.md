# `GROUPING SETS ((g::bigint), (g))` had one key

## Found by

An independent model tester, as a lead without a script.

## Symptom

Neither column was NULL in the set of the other.

## Cause

A cast that leaves the value unchanged has no node, so the two expressions compared as equal.

## Fix

With grouping sets, keys must have equal types too, and an expression prefers the key of its own type.

## Cost

None.

## Test

`tests/sql/scripts/guards_and_inferred_types.sql`
