# HANG-13: A slow one-shot sender conflicts with the other senders of its writer

## Found by

Independent model testers, with the scripts below.

## Symptom

A one-shot transaction that took 3 s and notified was executed twice, and blocked other senders during the second execution.

## Cause

It wrote the leaf of the short senders at its old snapshot, lost, and reserved that leaf.

## Fix

A one-shot transaction that is over 0.5 s old uses the tree of the large transaction blocks.

## Cost

It can now conflict with those blocks, and still does with other slow senders. One that takes less than 0.5 s can still lose to a short sender.

## Test

`tests/regressions/slow_sender_conflicts_with_other_senders.py`
