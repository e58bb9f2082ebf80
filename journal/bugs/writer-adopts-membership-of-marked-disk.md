# A restarting writer adopts the membership of a marked disk

## Found by

An independent model tester, report `upgrade-operations`.

## Symptom

Beside a [marked disk that does not rejoin](marked-disk-never-rejoins-after-add-node.md), a restarted writer sometimes
still reported `waiting for a storage quorum` after 30 s, although five storage nodes were up.

## Cause

From the tester's reading: a writer without a membership adopts the first notice that it receives, which can be the
marked node's.

## Fix

That of the marked disk, which no longer derives a membership.

## Test

`tests/regressions/writer_adopts_membership_of_marked_disk.py`
