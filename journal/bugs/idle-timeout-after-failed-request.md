# An idle timeout ran between a failed request and its Sync

## Found by

A lead of an independent model tester.

## Symptom

The connection was closed before its ReadyForQuery.

## Cause

[The earlier fix](idle-timeout-closes-open-pipeline.md) covered only a batch that succeeded.

## Fix

No idle timeout runs while messages are skipped up to a Sync.

## Cost

As in PostgreSQL, a client that stops there keeps its connection.

## Test

`ServerTest.IdleTimeoutStartsAtTheSyncAfterAFailedRequest`.
