# A cancelled `pg_try_advisory_lock` kept its lock

## Found by

An independent model tester, report `promise-record`.

## Symptom

A `statement_timeout` during a short storage stall gave `57014`, but the connection held the lock until it closed.

## Cause

The commit of the request had reached the log, and so outlasted the interrupt. The session counted the lock, and
the pending interrupt then failed the statement.

## Fix

The acquisition tests for an interrupt before it counts the lock, and releases the request.

## Cost

The error waits for the commit of the release.

## Test

`SessionLocksTest.CancelDuringTheCommitOfARequestReleasesTheLock`
