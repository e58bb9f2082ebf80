# A rollback or salvage committed an aborted transaction beside its rival

## Found by

Independent model testers.

## Symptom

After a return to copies of different instants, two transactions had both claimed one parcel, without any report.

## Cause

A dependency was only an index. The rival depended on the marker that had aborted an unchosen entry, and that entry, at
the same index, satisfied the dependency in E1 and in the plan of `force-restart`.

## Fix

A header lists the epoch of each dependency, and both places use `can_contain_dependency`. The cluster now reports the
loss, and `force-restart` erases the rival.

Counting only the entries that are known to be chosen was rejected without code: within the fault limit, the only
remaining holder of a chosen entry need not know that.

The check compares the dependency with the last position of the log. It passes if an unchosen marker of a still later
epoch follows the aborted entry, which takes three competing elections. Entries of earlier releases, and the origins of
copied pages (D7), have no epochs.

## Cost

About 16 bytes per entry on disk and on the wire, and 64 in memory; the effect on speed was not measured. The WAL has
format version 5. Backups omit the epochs, and keep their format.

## Test

`tests/regressions/staggered_copies_revive_aborted_commit.py` and
`StaggeredCopiesTest.AbortedEntryDoesNotSatisfyADependencyOnItsMarker`.
