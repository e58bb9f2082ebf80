# A retry that uses a table before its advisory lock never commits

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

A slow transaction reads a table, takes a contended advisory lock, and updates a busy row. Every retry got
`40001`, and blocked that row meanwhile.

## Cause

The lock's holder waits for the reserved page, and the retry for the lock, until the reservation expires.

## Fix

Under `READ COMMITTED`, before the first write, the retry releases its pages for the wait and reserves them
again before its next snapshot.

A retry with a fixed snapshot does the same, but only if it has to wait and has not yet used the page that it
lost. Its next statement reserves the pages, and moves to a current snapshot
[as `SKIP LOCKED` does](later-skip-locked-fails.md). A `SERIALIZABLE`, large or schema-changing transaction cannot move.

Moving after every advisory lock was rejected, because each move checks all earlier reads. Taking the loser's locks before the
retry's snapshot was rejected at first: a transaction that is no retry would hold locks that it never
requested, and could deadlock. A [later fix](fixed-snapshot-loses-to-lock-holder.md) does so within limits.

## Cost

None.

## Test

`tests/regressions/late_advisory_lock_outlasts_reservation.py` and
`tests/regressions/advisory_lock_after_write_starves_retry.py`
