# DATA-18: `COPY` commits, but the client gets `57P01`

## Found by

An independent model tester, report `clients`.

## Symptom

After SIGTERM, 8 of 8 clients of the extended protocol were told that their committed `COPY` had not
committed.

## Cause

`COPY` committed once it had seen the Sync, but left that message in the input. The later read of it
failed with the termination.

## Fix

The Sync is consumed before the commit, and the same call of `serve_batch` answers it.

## Cost

None.

## Test

`CopyTransferTest.AnExtendedCopyReportsItsCommitBeforeATermination`.
