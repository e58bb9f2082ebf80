# `ON CONFLICT DO UPDATE SET id = excluded.id` ignored an open child insert

## Found by

An independent model tester, report `planner-fixes`.

## Symptom

A transaction locked an invoice in that way and summed its charges, and a concurrent charge committed too.

## Cause

PostgreSQL locks the row as `FOR UPDATE` does if `SET` names a unique column. Here only a changed value locked
the keys.

## Fix

The upsert locks the referenced keys by the same rule.

## Cost

Open inserts of children lose to such an upsert. Not measured.

## Test

`ReferencedKeysTest.OpenChildLosesToAnUpsertThatNamesAUniqueColumn`
