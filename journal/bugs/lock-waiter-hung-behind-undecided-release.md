# A lock waiter hung behind an undecided release

## Found by

An independent model tester, with `lock_waiter_hangs_behind_undecided_release.py`.

## Symptom

While full disks stalled the log of one writer, a waiter on a healthy writer got neither the lock nor an error.

## Cause

Since [an earlier fix](lock-waiter-hangs-without-disk-quorum.md), a waiter on the stalled writer fails and erases its request. That attempt won the votes
on the lock's leaf and stayed undecided, so the holder's release could not commit.

## Fix

A release starts no attempt while its writer lacks a write quorum. It is retried in the background.

## Cost

Each release takes the writer's lock once more. An attempt that starts before the stall is detected, or a new request, can still block the leaf.

## Test

The script, in `tests/regressions`.
