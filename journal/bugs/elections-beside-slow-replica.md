# Elections fail beside a slow fourth replica

## Found by

Independent model testers, with the scripts below.

## Symptom

With a zone down and one replica 0.6 s late, a killed writer's rows and locks stayed blocked. With 150 ms, no writer committed
for tens of seconds after a quorum outage.

## Cause

A closing replica forgot its failures whenever another candidate held the lease, so its timeout stayed at 0.5 s. And the slow
replica, whose polls are always outdated, requested the same epoch as another candidate. Neither got all four grants.

## Fix

The failures count until a marker is chosen, and the timeout includes twice the duration of the poll. After two failures, a candidate
skips up to seven epochs at random, so that one of two rivals gets every grant.

A writer whose registration (L6) has timed out five times backs off for 2 s, so that its log is closed.

## Cost

Contested elections use more epoch numbers. With the replica 0.6 s late, the failover takes 6 to 7 s, more than the 5 s of P4.

## Test

In `tests/regressions`: `slow_replica_prevents_closing_of_dead_writer.py` and `competing_elections_prolong_quorum_outage.py`. `WriterHealthTest`.
