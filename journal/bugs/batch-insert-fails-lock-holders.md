# A large `INSERT` failed the holders of other jobs

## Found by

An independent model tester, report `lock-fixes`.

## Symptom

One `INSERT` of 3,000 jobs with random keys gave `40001` to the `SKIP LOCKED` workers of a short queue.

## Cause

A regression of the [row watch](plain-lock-misses-skip-locked-holder.md), in no release. Every page image
counted as a write of all its rows.

## Fix

An image that replaces only insertions and splits has no such mark. The watch finds its row again by key, along
the links of the new pages.

## Cost

Redo that an image replaces is decoded once. A row that moves to a spilled page still fails its holder. So does an
image that replaces updates. Comparing the row's value there was rejected, because it would miss a lock.

## Test

`RowLockHolderTest.FollowsItsRowThroughABulkInsertInRandomOrder`.
[Row stamps](../decisions/row-stamps.md) fixed the rest.
