# A failed salvage erased entries of its survivors

## Found by

An independent model tester, report `backup-fixes`.

## Symptom

After `force-restart` had failed, no later salvage worked, even with a current disk.

## Cause

A regression of the fix of [ADMIN-16](admin-16-salvage-refuses-survivors.md), in no release. Whether the pages
could go back was tested only after the entries were erased.

## Fix

The command tests that first, and refuses without a change.

## Cost

It reads all pages.

## Test

`tests/regressions/failed_salvage_destroys_survivors.py`.
