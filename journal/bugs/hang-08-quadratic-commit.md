# HANG-8: COMMIT after a bulk insert takes quadratic time

## Found by

An independent model tester, report `histories`.

## Symptom

The commit of a `DELETE` that took 1 s had not ended after 60 s.

## Cause

Its snapshot lacked the separators of the new leaves. The commit searched it through a `ReadView`, which
remembered no right link, so each search followed the whole chain.

## Fix

A view keeps the links that it has followed as shortcuts, as a transaction does.

## Cost

One entry per followed link, until the transaction ends.

## Test

`MissingSeparatorTest.SnapshotFollowsEachLinkOnce`
