# `ROLLBACK TO` kept a deferred `setval`

## Found by

An independent model tester, script `savepoint_rollback_keeps_deferred_setval.py`.

## Symptom

`ALTER SEQUENCE` and `setval(s, 1, false)` in a subtransaction that rolled back made the next insert repeat id 1.

## Cause

The private counters were no part of the state of a savepoint.

## Fix

They form a stack, which a savepoint truncates. A rewind after a further `ALTER SEQUENCE` starts a further private counter.

## Cost

PostgreSQL keeps a rewind that follows only a table lock. Here the sequence continues further ahead, as after a full rollback.

## Test

The script, in `tests/regressions`, and `OutdatedRangeTest.SavepointRestoresTheEarlierPrivateCounter`.
