# A replayed `SKIP LOCKED` skipped rows that nobody had locked

## Found by

An independent model tester, report `promise-record`.

## Symptom

Two `SERIALIZABLE` transactions found no row, and each inserted one. With replay, both committed.

## Cause

A replay counted every row that it did not hold as locked, so its result could not gain the row that had failed
the commit.

## Fix

Under `SERIALIZABLE`, and if a search had to keep an outdated snapshot, the replay reads the lock table as a
one-shot transaction does. Otherwise a new row cannot fail the commit, and is still passed over.

## Cost

Such a replay gets `40001` if a row that it had skipped has been released unchanged.

## Test

`SkipLockedTest.ReplayFindsANewRowThatFailedTheCommit`
