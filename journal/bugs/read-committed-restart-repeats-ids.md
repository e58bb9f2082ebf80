# A `READ COMMITTED` restart from `last_value` repeated ids

## Found by

An independent model tester, report `migration-fixes`.

## Symptom

An insert between the read of `last_value` and the `RESTART` caused no conflict.

## Cause

The lock of [the earlier fix](replaced-sequence-misses-insert.md) covers only the last snapshot, and only a
read of a table retained an earlier one.

## Fix

A read of a counter does too. The commit compares the table with it, and fails if the schema has changed since.

## Cost

Such a block retains the page versions of that snapshot.

## Test

`tests/regressions/read_committed_restart_repeats_ids.py` and
`TableExclusionTest.ReadCommittedRestartLosesOnlyToAChangeAfterItsRead`.
