# A reload commits a spilled page on a stale base, which no replica can read

## Found by

An independent model tester, script `reload_commits_stale_spilled_page.py`.

## Symptom

One transaction truncated and loaded a table, and queried its index on time. After the commit, that index failed with
`XX001` on all six replicas, or the writer aborted. After `REINDEX`, `cluster verify` and page backups still failed.

## Cause

The [shard compactor](compactor-reaches-private-trees.md) wrote the spilled root of the index. The writer compared the base
of a private page only if its cache had that page, and the replicas had forgotten the version (V3). So two commits created
one version. Storage kept the first, and the writer's next redo was meant for the second.

The page could not be freed, because freeing reads it. That also stopped the freeing of every tree that was dropped later.

## Fix

W1 now treats a spilled page like any other: an unknown version or an undecided write is a conflict. Before each spill and
before its commit, a transaction loads and pins those of its rewritten pages that the cache has lost. Pinning at the first
edit was not built, because that pin can fail too.

For existing damage, a replica sends the version and the last valid image with its failure, in fields that were empty. Only
the freeing of dropped trees and of aborted spills uses them. A replica builds a page from the next revision that formats it.
Reads, verification and backups keep failing while the page is in use, so that none of them hides the damage.

## Cost

A load whose indexes exceed the cache can fetch a rewritten page a second time, 128 at once. With a cache of 4 MB,
90,000 rows with three random indexes took 13.5 s instead of 9.8 s, and 23.0 s instead of 17.8 s in a block (one run on a loaded machine).
Freeing a damaged page takes two fetch timeouts, 10 s. Pages that only its invalid redo links to are not freed.

## Test

`reload_commits_stale_spilled_page.py`, `CommitPipelineTest.SpilledPageNeedsAKnownVersionWithoutAnUndecidedWrite`,
`SpilledPageTest.EvictedSpilledPageWithAStaleBaseDoesNotCommit` and `SpilledPageTest.EvictedSpilledPagesCommit`. For the repair,
`InvalidRedoTest.ReindexRepairsVerificationAndBackups` on a cluster that release 0.4.0 damaged,
`SpilledPageTest.DroppedTreeIsFreedAlthoughTheRedoOfItsRootDoesNotApply` and
`PageHistoryTest.InvalidRedoFailsEachVersionUntilThePageIsFormatted`.
