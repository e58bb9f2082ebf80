# DATA-5: A migration discards writes that were acknowledged while it was open

## Found by

An independent model tester, report `schema`.

## Symptom

A row written during an open table swap, column swap or `TRUNCATE` was gone after its `COMMIT`, and
neither side got `40001`.

## Cause

Dropping a tree or a column wrote no page of the table, so it conflicted with no earlier commit.

## Fix

The commit compares each altered table with its committed definition (`table_removals.h`). It locks a
table that it has read and then discarded or replaced, in whole or by column. An interactive transaction
also locks one whose name it has given to empty storage. Other removals are ordered after concurrent
writes, and lock nothing.

A lock fails with `54000` beyond 262,144 pages. So beyond 32,768 leaves, the table is frozen by a schema
proposal instead: every write vetoes it, and the commit compares its rows with the current ones.

A `TRUNCATE` that neither reads nor reloads so large a table does not freeze it, because it would then
never commit under load. It takes effect at its commit, which is a valid serial order.

## Cost

Such a transaction reads the whole table at its commit, also `BEGIN; TRUNCATE; COMMIT` in three round
trips. On a busy table it needs a retry, and on a frozen one a pause of the writes. Unmeasured.

## Test

`TableExclusionTest`, with a locked and a frozen table;
`TableRemovalTest.BareRemovalCommitsDespiteAWriteBeforeEachCommit` for what must still commit.
