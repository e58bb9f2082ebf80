# A move whose two nodes have died blocks the other repairs of its segment (open)

## Found by

An independent model tester, report `operator-tools`.

## Symptom

After a zone died during a drain, segments stayed at four replicas beside two spare nodes.

## Cause

A group has one transition, and M8 keeps this one until an operator removes the successor.

## Fix

Not attempted. Releasing the retired node by a timeout was the first design, and made an absent disk count as lost
([handover](membership-handover.md)). Two transitions in a group need a new membership format, and two
concurrent takeovers, which no model covers.

## Cost

None.

## Test

`tests/known_issues/interrupted_move_blocks_other_repairs.py`, an expected failure.
