# OTHER-9: remote_apply and SERIALIZABLE READ ONLY conflict by page

## Found by

An independent model tester, report `transactions`.

## Symptom

Both got `40001` after a write of another row of their leaf.

## Cause

The barrier of `remote_apply` counted as a schema change, which ends buffering. A read-only transaction never
began to buffer.

## Fix

The placement carries the barrier. Every `SERIALIZABLE` interactive transaction logs its reads by key.

## Cost

The read log, which is bounded. Not measured.

## Test

`KeyConflictTest`
