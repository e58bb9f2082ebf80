# An insert under two often locked parents never commits

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

Every retry got `40001` while other clients locked both parents `FOR UPDATE`.

## Cause

A regression of WRONG-2. A foreign key check can lose to a lock, but `list_checked_leaves` omitted such
checks. Each retry reserved the parent of the last conflict and lost on the other.

## Fix

After a loss on a parent, the list has the leaves of all parents. Other losses still reserve no parent.

## Cost

Such a retry delays the users of all its parent leaves. Unmeasured.

## Test

`tests/regressions/child_of_two_locked_parents_starves.py`.
