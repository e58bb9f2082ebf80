# The first backup of a restored cluster is taken for one of an earlier release

## Found by

An independent model tester, script `backup_of_restored_cluster_is_refused.py`.

## Symptom

A restored cluster was backed up before its writers started. A restore to any later commit then
failed with `an earlier release wrote this repository`.

## Cause

The markers with which a restore closes the logs had no epoch id, like the entries of release 0.2.0.

## Fix

They get an id. It is derived from the last restored headers, so every node computes the same one.

## Cost

None. A repository that is already affected still needs `--accept-unverified-history`, until its next full backup.

## Test

`tests/regressions/backup_of_restored_cluster_is_refused.py`.

## The same cause

Without an id in those markers, a writer that kept running during a second restore joined the new history and repeated sequence values. An independent model
tester found that too: `tests/regressions/running_writer_survives_second_restore.py`.
