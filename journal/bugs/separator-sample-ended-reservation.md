# A sample of separators ended a load's reservation

## Found by

An independent model tester, script `separator_sample_ends_reservation_of_load.py`.

## Symptom

The retry of a load of 18 MB lost up to 13 times. That was a regression of [the sample](load-without-separators.md).

## Cause

The first submission takes the ticket. After a loss on a sampled inner page, the second had none.

## Fix

An attempt with a ticket has no sample.

## Cost

The first searches after a retried load follow its leaves, as in 0.4.0.

## Test

That script, in `tests/regressions`.
