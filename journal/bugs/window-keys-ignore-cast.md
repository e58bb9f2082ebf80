# Windows took `code::bpchar` and `code` for one key

## Found by

An independent model tester, report `query-fixes`.

## Symptom

Counts and ranks were wrong for values that differ in trailing spaces.

## Cause

The cast left a reference to the same slot with another type.

## Fix

Such a key of a window or of `DISTINCT ON` has its own slot.

## Cost

None.

## Test

`tests/sql/scripts/guards_and_inferred_types.sql`.
