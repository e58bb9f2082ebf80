# A rollback to disk copies of different instants violates a foreign key

## Found by

An independent model tester, report `disk-operations`.

## Symptom

Nine storage nodes were copied one after another, and all were rolled back to the copies. Log 1 had a commit whose
dependency log 0 lacked. The cluster started without an error and served a payment without its invoice. If both commits
wrote one page, reads got `XX001`. With 50 missing commits, no writer started and `force-restart` refused.

## Cause

E1 takes its evidence only from checkpoints and applied entries, not from the dependencies of entries in other logs.
Log 0 restarts short, and its new markers take the missing indexes. A dependency has no epoch, so a marker satisfies it.

## Fix

Open. `docs/recovery.md` now requires copies of one instant, which is not a fix.

## Test

`tests/known_issues/rollback_to_staggered_copies.py`, an expected failure.
