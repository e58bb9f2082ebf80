# An autocommit `COPY FROM` delayed a cancel or a timeout

## Found by

A lead of an independent model tester.

## Symptom

With a `statement_timeout` of 200 ms, the `57014` came only when the client ended its input, after 2 s.

## Cause

The first 64 MiB are buffered before the transaction starts, and only a transaction checked for an interrupt.

## Fix

The session is checked after each message. As in PostgreSQL, the wait for a message is not interrupted.

## Cost

None.

## Test

`CopyTransferTest.ACancelEndsABufferingCopyAtItsNextMessage`.
