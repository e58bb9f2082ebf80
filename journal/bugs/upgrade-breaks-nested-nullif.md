# A view of 0.1.0 that computes with `NULLIF` of two time types failed

## Found by

An independent model tester, report `operator-tools`.

## Symptom

After the upgrade, it failed with "cannot cast type integer to interval".

## Cause

Since `9e4685c`, such a call has the type of its first argument. The fix of ADMIN-30 cast only the columns of
the view.

## Fix

If the columns differ from the stored ones, each such call is cast too.

A view whose column types are the same under both rules, such as `nullif(d, ts)::text`, has the newer result,
as in `9e4685c`. The catalog does not record which release stored it.

## Cost

None.

## Test

`ReleasedViewTest.KeepsTheTypeOfANestedNullIf`
