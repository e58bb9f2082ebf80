# Without a quorum of disks, the waiter for a named lock got no answer

## Found by

An independent model tester, with `lock_waiter_hangs_without_disk_quorum.py`.

## Symptom

While three disks were full, `pg_advisory_xact_lock` and `LOCK TABLE` waited for a holder that had disconnected. Every other write got `57P03`.

## Cause

The release could not commit, and reads still worked, so `LockManager::wait_for_grant` kept polling. Unlike a waiter for a row, it ignored `WriterHealth`.

## Fix

The waiter fails with `57P03` once the segment of the lock table, its own log or that of its first blocker has been reported without a write quorum for 1 s.

## Cost

Such an outage also fails a waiter whose holder would have kept the lock anyway, as a loss of three nodes already did. Each poll takes the writer's lock once more.

## Test

`tests/regressions/lock_waiter_hangs_without_disk_quorum.py`
