# `SKIP LOCKED` skipped the row of an ended transaction, and was slow for held rows

## Found by

Independent model testers, scripts `skip_locked_skips_row_of_ended_transaction.py`,
`skip_locked_repeats_for_each_held_row.py`.

## Symptom

After an acknowledged commit on a slower writer, a claim found no row. Passing 20,000 held rows took over 20 s.

## Cause

The replicas refused the claim until the release arrived, and the claimant only waited for two rounds of its own. It
learned of one row in each execution.

## Fix

A queued conditional claim asks the writers. Only one that holds the row answers, with all its conflicting turns in that
relation, which the statement then skips without a message. Delaying each `COMMIT` until its release is stored was
rejected, because every transaction would pay a round trip.

## Cost

If no writer answers, as after a crash of the holder's, the refusal takes 500 ms. A release that takes longer can still
be missed.

## Test

The scripts are in `tests/regressions`.
