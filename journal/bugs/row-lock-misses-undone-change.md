# `SKIP LOCKED` and `NOWAIT` missed an undone change before their lock

## Found by

A review of the fix for [later changes](plain-lock-misses-skip-locked-holder.md).

## Symptom

Under `REPEATABLE READ`, another transaction updated a row between the snapshot and the lock, and left its
value the same. The lock was granted, where PostgreSQL gives `40001`.

## Cause

The acquisition compared values, and the watch of the row started only there.

## Fix

Each writer keeps the last 16 MiB of log entries (`RedoHistory`). The acquisition follows the row through
them from the snapshot on. A write counts as a change, and a lock does not, as in PostgreSQL. A rebase now keeps
that difference in its redo.

If the history does not tell, the lock is granted, and the commit also validates the reads of the first
statement. The result is then that of a later snapshot. An independent model tester showed that this must include
the searches of `SKIP LOCKED` (`tests/regressions/unknown_redo_leaves_search_unchecked.py`).

| Rejected | Why |
|---|---|
| Failing on any change of the leaf | It fails nearly every worker of a queue |
| Only that validation, without a history | Workers whose first statement counts the queue would stall |

## Cost

16 MiB per writer, and one copy of each log entry. A lock request indexes the entries that it has to search.

## Test

`RowLockHolderTest.RepeatableReadRefusesARowThatWasWrittenSinceTheSnapshot`,
`RowLockHolderTest.ValidatesAllReadsIfTheRedoSinceTheSnapshotIsUnknown` and
`tests/regressions/row_lock_misses_undone_change.py`
