# Lost commits return from copied pages after a salvage

## Found by

An independent model tester, scripts `salvage_keeps_copied_pages_of_lost_commits.py` and
`copied_pages_of_lost_commits_are_not_fenced.py`.

## Symptom

A node copied pages while it was behind in the log. After a salvage from that node, two lost commits
reappeared and overwrote an acknowledged update. After a salvage without it, it rejoined and served a
discarded row.

## Cause

A copy has the source's whole history of a page, but the entries that a node holds were computed
from its checkpoint and its WAL alone. So nothing was rolled back or fenced, and the new log reused
the indexes of those versions. The retry of a failed checkpoint also stores redo beyond the checkpoint.

## Fix

The page store keeps a `PageBound` with the highest origins of both kinds of versions, which is durable
no later than they are (D7). The plan of a forced restart, the rollback and the fence count it as held,
and after a start, E1 and E2 count it as applied. An origin has no epoch, so the bound is compared by
index, and has one epoch that tells whether it precedes a forced restart.

Always running the rollback scan would not have fenced an excluded node.

The copies of an earlier release have no bound until the node has applied their entries. Nor is a
bound rebuilt if damage takes its key, until the next copy.

## Cost

One more key in each write of a node that has copied pages, and a small write before a bulk copy that
raises the bound. The disk summary of `force-restart` has a new field, so the command and the nodes
must be of one release. A salvage from such a node is refused if it has collected the versions to return to.

## Test

`CopiedPagesSalvageTest.*` in the simulator, and both scripts in `tests/regressions`.
