# A consumer that lagged behind a renaming by 0.4.0 skipped commits after the upgrade

## Found by

The developers, as the remainder of [an earlier fix](slot-confirms-changes-that-it-has-not-delivered.md).

## Symptom

Under the new name of its publication, the consumer got only the commits after the renaming, and confirmed the others.

## Cause

A stored version of a table names its publications. That release wrote new versions at a renaming, and left the earlier ones unchanged.

## Fix

`infer_legacy_renamings` finds two successive versions of a table that differ only in one name. It rejects a pair if the catalog shows
that the table moved between two publications. A decoder adds the new names to the earlier versions, and the next renaming stores them.
New versions have `has_new_names`, and are never examined.

## Cost

A decoder that meets a superseded version of 0.4.0 reads all versions once.

One history of 0.4.0 stores the same as a renaming: a table moves to an older publication that has no other listed table, and the first
publication is dropped. A consumer that still lags behind that move also gets the earlier changes of the dropped publication.

## Test

`tests/regressions/upgrade_skips_changes_of_renamed_publication.py`, on a cluster that 0.4.0 wrote.
