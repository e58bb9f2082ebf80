# DATA-8: SKIP LOCKED over a key list loses an update

## Found by

An independent model tester, report `transactions`.

## Symptom

`WHERE id IN (...) FOR UPDATE SKIP LOCKED` returned an old row, and an update that was computed from it
committed.

## Cause

An untracked `get` recorded no leaf, so the view could move to the sync point afterwards. The lock then
compared the new row with itself.

## Fix

`PageTransaction::begin_read` serves cursors and `get`. It settles the snapshot before any read that is not
recorded, and `ReadView::move_to` asserts that none preceded it.

## Cost

A row lock by key waits for the transaction's sync round first. Not measured.

## Test

`TransactionLimitTest.UntrackedGetFixesTheSnapshot`
