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

A lock fails with `54000` beyond 262,144 pages. So beyond 8,192 estimated leaves, the table is frozen by a schema
proposal instead: every write vetoes it, and the commit compares its rows with the current ones.

That first version never committed a swap of a large, busy table. It also exempted a bare `TRUNCATE`, which so
discarded writes that were acknowledged after it had returned. Freezing that one at its commit would read a
table of any size twice. So `TableFreezer` publishes the freeze earlier: before a `TRUNCATE` returns, and before
the snapshot of a retry or re-execution. The commit then compares no rows. A write waits for such a freeze
until a timeout, and only then vetoes it, so safety does not depend on the wait.

The threshold was 32,768, the size of a reservation, but the estimate can be 25% low. Tables of 268 to 358 MB were so
neither frozen nor reserved (report `schema-fixes`). That tester also showed that a block lost to the freeze of its own
rolled-back `TRUNCATE`. After a savepoint, only the commit therefore freezes the table, and reads it twice.

The tester of report `promise-record` found two reads that did not count:

- A scan that no outer row opened. Reads now come from the plan (`relation_uses.h`).
- A `READ COMMITTED` read at an earlier snapshot than that of the `TRUNCATE`. A block keeps the snapshot of its
  first read of each table, and the commit compares the table with it. The first version kept one snapshot, and only
  before a plain query. The tester of report `schema-fixes` got needless errors from that, and lost a row when
  `SKIP LOCKED` advanced the snapshot, or when another session swapped the table. A read now also follows its name.

## Cost

A migration reads the whole table at its commit, and needs a retry on a busy one. Writes wait for that retry. A
`READ COMMITTED` block retains the page versions of its first read, as a `REPEATABLE READ` one does. Each statement
looks up its relations once more. Unmeasured.

## Test

`TableExclusionTest`, with a locked and a frozen table; `TableFreezerTest`;
`tests/regressions/swap_near_lock_limit_never_commits.py`;
`TableRemovalTest.BareRemovalCommitsDespiteAWriteBeforeEachCommit` for what must still commit.
