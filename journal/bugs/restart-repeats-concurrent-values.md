# A restart after `nextval` repeated the values of other sessions

## Found by

An independent model tester, script `sequence_restart_repeats_concurrent_values.py`.

## Symptom

60 migrations of `ALTER SEQUENCE`, `nextval` and `RESTART` after that value repeated 35 to 73 values.

## Cause

A one-shot transaction stored no marker. A block checked its marker in another transaction, so a value between that check and the commit went unnoticed. The check also used the
current position of the new counter instead of its start, which missed the values that the migration had taken itself.

## Fix

A one-shot transaction stores the marker before it reads the counter. The commit *seals* the marker in the transaction that checks it. Erasing a sealed marker locks the same guard tree
as the commit. If the new counter starts ahead, the marker holds that start, and only a reservation that reaches it is a rival, also one for a column default.

A migration would then always lose on a busy sequence. So a rival waits for a bounded time if the marker is sealed, or belongs to a one-shot transaction or a retry.

Rejected: validating the marker in the commit. It is written after the snapshot, and shares a page with every counter.

## Cost

Two more commits for such a migration, and three if it is one-shot. `nextval` can wait for 0.5 s plus twice the last attempt, also once after the crash of a migrating writer.
Each reservation reads one more key. The marker has a longer format; that of 0.4.0 is still read. Unmeasured.

## Test

The script, in `tests/regressions`, `SequenceCacheTest.RestartAfterTheNextValueRepeatsNoValueTakenBeforeAnyOfItsCommits` and `SequenceCacheTest.NewCounterRepeatsNoValueInItsOwnTransaction`.
