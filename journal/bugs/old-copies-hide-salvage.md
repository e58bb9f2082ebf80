# A forced restart beside old copies advanced no sequence

## Found by

An independent model tester, with `forced_restart_beside_old_copies_repeats_sequence_value.py`.

## Symptom

With one current disk and five old copies, `nextval` returned the id of a kept row.

## Cause

A node cannot tell that its disk is a copy. The six replicas restart by themselves, and the copies catch up. A forced restart then finds six intact
replicas, and so is no [salvage](salvage-repeats-sequence-value.md).

## Still open

The manual says to give the other nodes empty directories.

| Option | Result |
|---|---|
| The plan discounts three or more replicas that lack an entry which is known to be chosen | Tried and reverted. The script still failed, because the replicas are equal before the command runs |
| Count only the replicas of the newest epoch | Rejected without code. A copy can have that epoch |
| Advance the sequences after every forced restart | Rejected without code. Short sequences would stop after the loss of a zone |

## Test

`tests/known_issues/forced_restart_beside_old_copies_repeats_sequence_value.py` is expected to fail.
