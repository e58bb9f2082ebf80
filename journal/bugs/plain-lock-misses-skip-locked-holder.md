# A plain `FOR UPDATE` and a `SKIP LOCKED` holder of one row both committed

## Found by

An independent model tester, as a lead of report `transactions`. It was reproduced after the fix of DATA-12.

## Symptom

Each transaction saw no claim of a job, locked the job, and inserted a claim into another table. Both
committed.

## Cause

The placement compared the value of a row under a named lock instead of its leaf's version, so that workers on
one page do not conflict. A lock, or a change that is undone, leaves no trace in the value.

## Fix

The redo of a lock now names its entry, with an empty patch, and a rebase keeps that. From the acquisition on,
the holder's writer follows the row through the redo of every commit, across splits and merges (`RowWatch`).
The placement fails if one of them names the row. Redo that does not name its entries, such as a page image,
has a mark and counts as naming all. Earlier releases apply both as operations without effect.

A plain lock that the holder took before its named lock conflicts by page again. A shared named lock now
conflicts by row too.

| Rejected | Why |
|---|---|
| A marker page for each lock | It misses a change and its undoing by two transactions |
| A split at the acquisition | The holder's other writes of the leaf would lose to its own split |
| A read of the lock table in every write | Every commit would conflict with lock requests |

A plain `FOR SHARE` is in no log entry. If it commits first, it is ordered before the holder, as it is before a
plain `FOR UPDATE`, and the holder fails if a later statement has missed its writes.

## Cost

About 5 bytes of redo per locked row. A writer decodes each log entry once more. A
transaction that changes a row and writes over 24 KiB of redo on its leaf, or 8 KiB beyond 256 pages, or locks rows beyond 4,096
pages, fails the holders of that leaf's other rows.

## Test

`RowLockHolderTest`, `SkipLockedTest`, `EntryStampTest`, `ThreadTest.RebasedLockFailsTheHolderOfANamedLock`
and `tests/regressions/skip_locked_holder_ignores_plain_row_lock.py`.
