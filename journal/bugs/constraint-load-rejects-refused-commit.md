# The promise check rejected a correct `23514` at `COMMIT`

## Found by

The developers, in one run of `promise_check run exceed_loss_limit --seed 4101 --writer-threads 1` on a busy machine.

## Symptom

The constraint load failed with `23514` on the default partition.

## Cause

The test was wrong. Commit `82620933` accepted that error only from the `PARTITION OF` statement. If another session then commits a row in the new bounds,
the `COMMIT` gets it, [as documented](../../docs/partitioning.md). The record does not name the statement, but only the check at the commit has that
message. Two sessions gave it in 6 of 6 schedules by hand, on release 0.4.0 too.

## Fix

The load also accepts it from the `COMMIT` of a transaction that has created a partition and has neither rolled that back nor dropped it. Release 0.4.0's load accepted every `23514`.
A second reader agreed that the test was wrong, and asked for that check of a drop and for the exact message. An `IF NOT EXISTS` without effect still counts as a creation.

## Test

The scenarios of the promise check. The race is rare in them, so none forces it.
