# A slot confirms changes that it has not delivered

## Found by

An independent model tester, scripts `renamed_publication_skips_changes.py` and
`test_decoding_omits_unpublished_table.py`.

## Symptom

After `ALTER PUBLICATION ... RENAME`, a running consumer skipped the later commits, and a stopped one
the earlier commits. A `test_decoding` slot omitted every table outside the publications.

## Cause

Each stored version of a table names its publications, and a stream checked only at its start that
its names exist. The SQL functions checked them in the catalog of the caller's snapshot, but read the
feed at the newest one. Only published tables recorded their changes.

## Fix

The names are checked in the catalog of each snapshot from which changes are read, so a renamed or
dropped publication gives `42704`. A renaming adds the new name to the stored versions. Publication
ids in those versions would have left the versions of release 0.4.0 unmatched.

While a `test_decoding` slot exists, an option of the database makes every table record all its
changes. It adds no publication, so no update is refused for lack of a replica identity. Refusing
the slot unless all tables are published would have broken the consumers of one published table. A slot
of release 0.4.0 starts the recording at its first use, with a warning.

At first, the drop of a slot ended the recording at once. That failed the dropping transaction, which
may have copied the last changes, so the recording now ends after it (`TransactionThatDropsItsSlotKeepsTheLastChanges`).

## Cost

Beside a `test_decoding` slot, each commit costs as much as one on a published table. Creating the
first such slot and dropping the last one are schema changes, which can fail open transactions with
`40001`. So `feed_cleanup_fails_drop_table.py`, which drops a slot beside an open `DROP TABLE`, now uses
`pgoutput`, as does `ChangeFeedTest.OnlyPublishedTablesAndEventsAreRecorded`.

A renaming reads every stored version. If two publications exchange their names, a lagging consumer
gets the earlier changes of both. So it does if one takes the name of a dropped one: the first fix used only the dropped
one's filter, which an independent model tester found (`publication_renamed_to_used_name_skips_changes.py`).

A writing transaction that created the first `test_decoding` slot failed by that schema change (the same tester's
`tests/regressions/slot_creation_fails_its_own_transaction.py`). A one-shot transaction is repeated anyway to use a slot, and now starts the recording
before the snapshot of that repetition. A duplicate name starts none. A block that spans several requests cannot be repeated; it
[gets a new snapshot](slot-creation-fails-its-block.md).

The tester also found two weakened tests. `OnlyPublishedTablesAndEventsAreRecorded` checks the table and the row again. The simulator's `FeedChecker` rejects
unexpected tables again, and uses `pgoutput` in half of twice as many seeds, so that publications drive the recording.

## Test

`ChangeFeedTest.TestDecodingShowsEveryTableAndEvent`, `SlotCreationOutlastsTheEndOfTheRecording`, `EarlierChangesFollowTheRenamingOfTheirPublication`
and `OldSnapshotDoesNotHideTheRenamingOfAPublication`, and both scripts in `tests/regressions`.
