# A portal returned rows whose advisory locks were not held

## Found by

An independent model tester, report `planner-fixes`. No release has this bug.

## Symptom

Two workers committed under one `pg_try_advisory_xact_lock`.

## Cause

A [deferred portal](unexecuted-portal-runs.md) buffered all its rows at its first fetch. In a savepoint, a
rollback then released their locks.

## Fix

Such a portal now computes, and locks, only the rows that are fetched. The first fix made newer savepoints keep
its locks, but they also kept unrelated ones.

## Test

`UnfetchedPortalTest.KeepsTheLocksOfItsRowsAfterARollbackOfItsFirstFetch`
