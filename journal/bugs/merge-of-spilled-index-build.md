# Background merges changed an index that an open transaction had built

## Found by

An independent model tester, report `core-histories`.

## Symptom

That of [DATA-3](data-03-merge-of-spilled-pages.md), on a new index instead of a new table.

## Cause

That of DATA-3.

## Fix

That of DATA-3, which covers every tree that a transaction creates.

## Test

`PrivateStateTest.MergesDoNotChangeTheSpilledPagesOfANewTree`.
