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

With that alone, the script still failed in 2 of its first 3 runs. The replicas release the aborted votes when they apply the marker, so the
rival could commit before its own writer had applied it, without any such dependency. A replica now remembers those pages, and
does not vote on them for a snapshot that lacks the marker (V4). Raising the vote floor instead was rejected, because it would fail
unrelated transactions after each crash. A replica that restarts in that interval forgets the pages; two of them share both quorums.

A tester also found that a marker copied the dependencies of its predecessor without their epochs, so the check was lost once the
rival's log was closed. It now copies both.

Counting only the entries that are known to be chosen was rejected without code: within the fault limit, the only
remaining holder of a chosen entry need not know that.

The check compares the dependency with the last position of the log. It passes if an unchosen marker of a still later
epoch follows the aborted entry, which takes three competing elections. Entries of earlier releases, and the origins of
copied pages (D7), have no epochs.

## Cost

About 16 bytes per entry on disk and on the wire, and 64 in memory; the effect on speed was not measured. The WAL has
format version 5. Backups omit the epochs, and keep their format.

A rival of an aborted attempt can wait for one more `sync_logs` round, which is 100 ms, and a repetition of its request.

## Test

`tests/regressions/staggered_copies_revive_aborted_commit.py` and
`AbortedEntryTest`.
