# A portal returned rows whose advisory locks were not held

## Found by

An independent model tester, report `planner-fixes`. No release has this bug.

## Symptom

Two workers committed under one `pg_try_advisory_xact_lock`.

## Cause

A [deferred portal](new-unexecuted-portal-runs.md) buffers all its rows at its first fetch. In a savepoint, a
rollback then released their locks.

## Fix

Savepoints that are newer than such a portal keep the locks that are held after its first fetch.

## Cost

They also keep the other locks that were taken since the savepoint.

## Test

`UnfetchedPortalTest.KeepsTheLocksOfItsRowsAfterARollbackOfItsFirstFetch`
