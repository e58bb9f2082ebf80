# A retry lost its reservation with a vote on an index leaf

## Found by

An independent model tester, report `ledger-record`.

## Symptom

An interactive `UPDATE` of an indexed column in 10,000 rows got `40001` in 20 attempts, beside inserts and
updates of single rows.

## Cause

A retry reserves its table leaves only. Its placement lost an index leaf, and queued for that leaf alone, so a
short update changed a table leaf. The [earlier fix](blocked-retry-loses-reservation.md) covered only a placement
that was blocked.

## Fix

A placement queues exclusively for its reserved pages after any loss.

## Cost

Those pages stay reserved until the next placement.

## Test

`tests/regressions/placement_loss_ends_reservation.py`
