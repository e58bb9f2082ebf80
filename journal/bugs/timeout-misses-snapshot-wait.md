# `statement_timeout` did not cover the wait for a snapshot

## Found by

An independent model tester, as a lead.

## Symptom

A simple query outlasted its timeout while it waited for its turn or for storage.

## Cause

The timer started with the portal, after the snapshot and the plan.

## Fix

As in PostgreSQL, it starts with the first message of a statement, and only once.

## Cost

None.

## Test

`FailedSnapshotTest.StatementTimeoutCoversTheWaitForASnapshot`
