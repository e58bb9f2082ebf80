# A large retry waited for over 5 s on an idle cluster

## Found by

Protocol seed 340006684, one of 8,000.

## Symptom

The fourth execution of a large one-shot transaction made no request for 5 s after all other clients had finished.

## Cause

A deadlock, which only a timeout ended. The retry had its turn, and registered a spill in a new, younger transaction. That
queued behind another writer's reclamation of spilled pages, which waited for two pages of the retry's turn.

## Fix

A transaction that another one waits for is older than every ticket of its writer (`Runner::run_prerequisite`). That covers the
registration of a spill, and the setting of a key conflict marker, for which no deadlock was seen.

## Cost

While a writer has tickets, its spills can make another writer's reclamation start again.

## Test

`LargeTransactionTest.SpillOfARetryDoesNotWaitForAYoungerClaim`
