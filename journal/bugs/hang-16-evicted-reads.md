# HANG-16: A lone transaction loses on evicted pages

## Found by

An independent model tester, report `commit-path`.

## Symptom

A one-shot transaction without a rival used up its retries.

## Cause

Leaves that were read before the first lock were pinned only at the lock. Their versions had been evicted by
then, which counts as a conflict.

## Fix

They are pinned when they are read.

## Cost

A transaction of several statements takes the writer's lock to release the pins. Not measured.

## Test

`SmallCacheLimitTest.EvictionOfAReadBeforeTheFirstLockIsNoConflict`
