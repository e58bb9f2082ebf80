# The loss of a zone let another zone's wrong clocks take effect

## Found by

An independent model tester, report `disk-fixes`.

## Symptom

`now()` stepped back by an hour on that zone's writer, and a restore refused archived times.

## Cause

A regression of the fix of [ADMIN-8](admin-08-restore-with-clock-skew.md), in no release. With two storage nodes against
two, a writer returned to its system clock, and the archiver took the lower time.

## Fix

At a tie, each takes the median that is closer to its current time. A writer that starts during the tie has only
its system clock.

## Cost

None.

## Test

`tests/regressions/zone_loss_restores_wrong_clock.py`, `ReferenceClocksTest`.
