# A shared lock that committed first did not fail a conflicting locker

## Found by

An independent model tester's checker, as two cases of a plain lock followed by a named `FOR SHARE`. Its
record is lost, so the cases were reconstructed from that description.

## Symptom

A plain `FOR UPDATE` and a `FOR SHARE NOWAIT` of one row overlapped, and both committed. So did a
`FOR UPDATE SKIP LOCKED` and a plain `FOR SHARE`. The manual promised `40001` for the second commit.

## Cause

A shared lock only validated its leaf, which leaves nothing for a later commit to notice.

## Fix

If any session has a named lock on the row, the commit of a shared lock names the row in redo without effect
(`txn/locks/shared_row_locks.h`). A placement passes over such versions of a leaf, unless it writes or exclusively
locks that row.

`FOR KEY SHARE` writes no such redo, like a foreign key check. At first it did, and an independent model tester
showed that it then failed a holder of `FOR NO KEY UPDATE` (`SkipLockedTest.KeyShareDoesNotFailAnUpdatingHolder`).

| Rejected | Why |
|---|---|
| That redo for every `FOR SHARE` | The readers of a hot row would contend like its writers |
| A validated read of the lock table | A long transaction would lose to the requests for every other lock |
| Waiting for the holder | Plain locks never wait, and the deadlock search would miss them |

## Cost

`FOR SHARE` reads the lock table once per row. The commit of an interactive one takes one more round trip.
The commit of a named one writes its leaf, which fails a concurrent large transaction that has locked or written
that leaf. In two runs of shared lockers on one leaf, they committed about half as often, and a one-shot query of
50 ms a seventh as often. Earlier releases apply the new redo, and count it as a lock of the whole leaf.

## Test

`SkipLockedTest.SharedLockThatCommitsFirstFailsOnlyTheExclusiveHolderOfItsRow` and
`SkipLockedTest.SharedHolderThatCommitsFirstFailsOnlyTheExclusiveLockersOfItsRow`.
[A later fix](named-shared-lock-fails-large-transaction.md) removes a part of the cost.
