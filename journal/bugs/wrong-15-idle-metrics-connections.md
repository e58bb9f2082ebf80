# WRONG-15: Idle connections to the metrics port failed `/ready`

## Found by

An independent model tester, report `recovery`.

## Symptom

With 64 of them, HAProxy closed every SQL connection.

## Cause

At its limit, the server dropped the new connection.

## Fix

It closes the oldest one instead, and the limit is 256.

## Cost

None.

## Test

`MetricsServerTest.IdleConnectionsDoNotBlockARequest`.
