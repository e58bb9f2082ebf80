# A timeout discarded the savepoints of a block

## Found by

An independent model tester, report `promise-record`.

## Symptom

`ROLLBACK TO` failed with `3B001` after a timeout during the load of a new catalog.

## Cause

The session cleared the savepoints, so that the old catalog could not be used with the new snapshot.

## Fix

The savepoints stay. The next statement, or the commit, loads the catalog or takes the snapshot again.

## Cost

None.

## Test

`FailedSnapshotTest`
