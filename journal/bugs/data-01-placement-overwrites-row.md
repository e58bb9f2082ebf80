# DATA-1: A large placement overwrites an acknowledged row

## Found by

An independent model tester, report `transactions`.

## Symptom

A `COMMIT` that wrote over 256 leaves replaced another writer's acknowledged row, or stored a duplicate unique
key.

## Cause

`RowPlacer` checks conflicts directly in the view of the placement, which records no leaf. At the 257th
written leaf, the freshness check moved that view to its sync point, and the remaining writes went unchecked
to newer pages.

## Fix

A placement fixes its snapshot, and `ReadView::move_to` asserts that. Beyond the leaf limit, it waits for the
sync point and starts over, so all checks run again. Confirming every transaction before its placement would
also work, but would add a round trip to small commits.

## Cost

Such a placement repeats its checks and 256 leaf writes. Not measured.

## Test

`TransactionLimitTest.PlacementOnManyLeavesDoesNotOverwriteAnUnseenCommit`
