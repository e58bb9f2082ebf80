# The simulator reported the collection of versions that no snapshot needed

## Found by

Protocol seed 320000558.

## Symptom

`node 3 lacks a version of page 1b that no writer has released`.

## Cause

The check was wrong. Since [HANG-2](../bugs/hang-02-page-history-grows.md), a writer lists its open snapshots, and storage collects the
versions between them. The check knew only the oldest one. A hung disk delayed a request until its snapshot had been closed.

## Fix

The check also accepts the refusal of a snapshot that the requester has omitted from a later list, if the page has changed before
the next listed snapshot. A reviewer, report `commit-order-fixes`, showed that the first version lacked both conditions.

## Cost

None.

## Test

That seed.
