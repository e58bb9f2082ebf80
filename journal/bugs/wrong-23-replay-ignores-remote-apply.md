# WRONG-23: a replay ignored `remote_apply`

## Found by

An independent model tester, report `histories`.

## Symptom

A replayed commit returned before the other writers had applied it.

## Cause

The replay had its own statement loop, which never set `has_writing_statement`.

## Fix

A replay starts each query through `TransactionController::begin_query`, like a first execution.

## Cost

None beyond the wait that was asked for.

## Test

`ReexecutionTest.ReplayWaitsForRemoteApply`
