# An unused early lock was held for the whole wait for the next one

## Found by

An independent model tester, with `unused_retry_lock_blocks_other_session.py`. No release has this bug.

## Symptom

After two losses that had taken lock 1 and waited for lock 2, a transaction that used neither blocked lock 1 for up to 2 minutes.

## Cause

[The early requests](retry-reservation-deadlocks-with-lock-holder.md) started their timeout of 2 s only after the last grant.

## Fix

Each grant starts it.

## Cost

A retry that waits over 2 s for lock 2 must request lock 1 again, and can lose if it then has to wait. Within the 2 s, a holder of lock 2 that requests lock 1 can still get `40P01`.
If both locks are busy, every retry loses, as at `57eb3b44`: an independent model tester showed that with the expected failure `retry_with_two_advisory_locks_starves.py`.

## Test

The script, in `tests/regressions`.
