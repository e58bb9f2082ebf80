# A Bind without an Execute before `COPY FROM` crashed the writer

## Found by

An independent model tester, in a test of the fix of WRONG-20. No release has this bug.

## Symptom

The writer dereferenced a null transaction at the Sync.

## Cause

The query started at its Bind and took a snapshot, but the `COPY` still counted as the only
statement, and ran one-shot.

## Fix

A `COPY` runs one-shot only without a snapshot, and `run_one_shot` asserts that.

## Cost

None.

## Test

`tests/regressions/bind_before_copy_crashes_writer.py`
