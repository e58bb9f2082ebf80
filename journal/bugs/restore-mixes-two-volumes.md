# A restore mixed two volumes of 0.2.0

## Found by

An independent model tester, with `restore_mixes_volumes_of_one_cluster_file.py`.

## Symptom

The restored balances had a total that neither volume ever had.

## Cause

The check took a log's first epoch for unique, but one cluster file can create a second volume.

## Fix

Only an epoch id makes a prefix unique.

## Cost

Nearly every restore beyond a full backup of 0.2.0 needs `--accept-unverified-history`. The tests that restore such
archives now pass it.

## Test

`RestoreSourceTest.PauseInAFirstEpochWithoutIdNeedsTheOption`
