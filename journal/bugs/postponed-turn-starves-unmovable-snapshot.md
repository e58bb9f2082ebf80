# A retry gave up its reservation although its snapshot could not move

## Found by

An independent model tester, report `row-lock-fixes`.

## Symptom

A `REPEATABLE READ` transaction read a busy row, waited for an advisory lock, and updated another busy row. All 30
attempts got `40001`.

## Cause

A regression of [releasing the reservation for that wait](late-advisory-lock-outlasts-reservation.md), in no
release. The outdated first read kept the snapshot from moving.

## Fix

After a retry has lost in that way, the next one keeps its reservation. So the retries alternate between both methods.

## Cost

One more attempt. Neither method helps if the lock's holder changes the row and the snapshot cannot move. Such a retry
[takes the lock first](fixed-snapshot-loses-to-lock-holder.md).

## Test

`tests/regressions/postponed_turn_starves_unmovable_snapshot.py`
