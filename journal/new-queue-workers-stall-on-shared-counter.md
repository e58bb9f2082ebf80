# `READ COMMITTED` queue workers that update one counter stall (open)

## Found by

An independent model tester, report `lock-fixes`.

## Symptom

Eight workers made 19 commits in 8 s, and 29 at commit `9e4685c`. A `SKIP LOCKED` took up to 1.8 s.

## Cause

Not established. Probably the losers' retries reserve the queue's leaves, which each lock request must validate.

## Fix

Not attempted.

## Test

`tests/known_issues/queue_workers_stall_on_shared_counter.py`, an expected failure that depends on timing.
