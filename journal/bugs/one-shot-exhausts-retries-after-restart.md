# After a full restart, autocommit updates used all their retries

## Found by

An independent model tester, report `shipment-record`.

## Symptom

Just after all nodes were killed and started, an autocommit `UPDATE` of a counter got `40001` within 0.3 s, with only six
clients. Three runs had 32 to 62 such errors in 16 restarts.

## Cause

A restarted replica does not vote until it has passed its fence (V6), but it sent turn notices. A log of the rejections
showed two replicas that voted, both for one writer's attempt, which waited for the other four. Another writer's attempt
was rejected by those two, and aborted as a split vote. The four fenced replicas had no vote on the page, so their notices
granted the next turn at once. This repeated every 3 ms.

## Fix

A replica sends no turn notice until it has passed its fence. It keeps the claim, and answers its next renewal.

Synchronizing with the other writers before each re-execution had not helped, because the base version was current.

## Cost

A turn can start up to one renewal interval, usually 40 ms, after the fourth replica starts to vote.

## Test

`VoteTest.RestartedReplicasGrantNoTurnBeforeTheyVote` in `tests/simulation/scenarios/vote_test.cc`
