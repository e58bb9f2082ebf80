# The retries of a holder of several `NOWAIT` rows starved

## Found by

An independent model tester, whose holder of eight rows committed 3 of 51 attempts beside plain lockers.

## Symptom

With twelve rows on different leaves, all 8 attempts got `40001`. So did those of a protected search of many leaves.

## Cause

A retry reserves the leaves on which it can lose. That list omitted named locks and searches, and so had only
the leaf of the last loss.

## Fix

After a loss on a row with a named lock, the list has the leaves of all such rows. After one on a search, it has
those of the later searches. Other losses do not reserve them, because all workers of a queue share those leaves.

## Cost

Writers of those leaves wait for the retry.

## Test

`tests/regressions/named_lock_retry_starves.py`, `third_claim_starves_against_producer.py` and
`nowait_of_changed_rows_starves.py`
