# OTHER-8: Background merges abort a lone reload

## Found by

An independent model tester, report `large-transactions`.

## Symptom

A `COPY` that was still running 10 s after a `DELETE` of the same table got `40001`.

## Cause

A large transaction writes the leaves of its snapshot. Merges spared only those that it had already reached.

## Fix

The first fix postponed merges once a transaction had buffered 1 MiB. A pass that had begun continued, and the
reported case still failed on a busy machine.

`MergeScheduler` now decides before each batch of merges. It waits up to 2 s for a moment without an open
read-write block, and a new block waits for that batch. A block that is large or 1 s old postpones the merges
of every writer, for up to 30 min. The others learn of it within 0.5 s, from an existing message that they ignored.

Two kinds of merge can still fail a transaction on private leaves: that of a much scanned empty leaf, and one
before the postponement, on another writer or on one that is never idle. Removing
those needs a placement of private leaves on newer pages. A lone client that alternates between two writers,
and moves and scans all 8,000 rows of a table in most transactions, still lost 17 of 261. A merge ran during each.

## Cost

A cluster that always has such a block merges late. A block that begins during a merge waits for one commit, at
most 200 ms.

## Test

`TransactionLimitTest.MergesWaitForALargeTransaction`,
`TransactionLimitTest.MergesInProgressPauseForATransactionThatGrowsLater` and
`tests/regressions/background_merge_aborts_lone_reload.py`.
`tests/regressions/other_writers_merge_aborts_reload.py` has two writers.
`tests/known_issues/scans_of_empty_leaves_abort_reload.py` shows what remains.
