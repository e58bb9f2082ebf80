# A transaction that copies a slot's changes loses them, or applies them twice

## Found by

An independent model tester, scripts `terminated_transaction_consumes_slot.py`,
`commit_after_savepoint_conflict_repeats_changes.py` and `paused_writer_commits_without_its_slot.py`.

## Symptom

A transaction that a timeout or a broken connection ended still consumed its slot. One that committed
after a `40001` in a savepoint did not. One whose paused writer had lost the slot committed beside the
next owner.

## Cause

The position was stored by an independent transaction after the end of the client's, and only that
one checked the owner. Every end of a connection counted as a `ROLLBACK`, and every `40001` released
the slots. Other errors in a savepoint had the opposite effect: the copied rows were rolled back, but
the position was kept.

## Fix

A transaction that writes stores the position in its own commit (G6). It cannot write the slot's
record, which was changed after its snapshot and shares a leaf with those of running streams. So it
writes a separate tree without reading it, and each read of a slot takes the higher position. The
commit requires the epoch in which the slot was acquired.

A savepoint restores the positions, and a connection that ends with an error fails its transaction first.

## Cost

One more page in such a commit, and one more read for each slot. Release 0.4.0 ignores the new tree.

## Test

`ChangeFeedScenario.AcquisitionSeesALaterCommittedPosition` in the simulator.
`ChangeFeedTest.PositionIsPartOfTheCommit`, `ConflictInASavepointKeepsThePositionOnlyForACommit`, `CommitFailsAfterItsWriterHasLostTheSlot` and
`RollbackToASavepointRestoresThePosition`, which run on the simulated cluster, and the three scripts in `tests/regressions`.

## Later finds

An independent model tester found two more cases. A `pg_replication_slot_advance` at the start of a pipeline counted as a whole transaction, and
was stored at once. It now waits for the commit (`tests/regressions/pipelined_slot_advance_survives_failed_transaction.py`).

A cursor over a slot's changes survived a `ROLLBACK TO` that reset the position, so those changes repeated. Keeping the position for every cursor would lose the
changes of one that the rollback closes. So each fetch records what it has consumed, and a rollback keeps that only for a cursor that can still return rows. If those
follow discarded changes, the cursor fails instead. Tests: `tests/regressions/cursor_over_slot_repeats_changes_after_savepoint.py`,
`ChangeFeedTest.OnlyAnUnfinishedCursorKeepsItsChangesAtARollback` and `CursorBehindDiscardedChangesFails`.
