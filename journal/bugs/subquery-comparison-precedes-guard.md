# A comparison with a scalar subquery ran before its guard

## Found by

An independent model tester, report `query-fixes`.

## Symptom

`cost / quantity > (SELECT ...) AND quantity <> 0` failed with `22012`.

## Cause

A regression of the fix of [OTHER-31](other-31-valid-queries-fail.md), in no release. Every condition with an
uncorrelated scalar subquery kept its position.

## Fix

Only one without a call does.

## Cost

None.

## Test

`tests/sql/scripts/guards_and_inferred_types.sql`.
