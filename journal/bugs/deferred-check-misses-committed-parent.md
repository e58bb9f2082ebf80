# A deferred check gave `23503` although its parent had been committed

## Found by

An independent model tester, report `promise-record`.

## Symptom

A `READ COMMITTED` block inserted a child, and another connection then inserted the parent. `COMMIT` reported a
violation, which a client does not retry.

## Cause

The check counted as part of the block's only statement, whose reads need not see later commits.

## Fix

The checks of a commit count as a further statement, so an outdated violation becomes `40001`.

## Cost

One round trip before such a violation is reported.

## Test

`CurrentWriteTest.ReadCommittedReportsNoViolationThatALaterCommitHasRemoved`
