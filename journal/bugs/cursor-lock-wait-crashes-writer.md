# A cursor's wait for an advisory lock ended the writer

## Found by

An independent model tester, report `migration-fixes`. No release has this bug.

## Symptom

The writer aborted when a cursor, or a named portal with a row limit, waited for an advisory lock.

## Cause

Two fixes met. Such a portal [runs in a copy of its snapshot](unexecuted-portal-runs.md), and a lock wait
passes the current transaction to `Runner::postpone_turn`, which cast it to the interactive kind.

## Fix

It postpones nothing for a copy. The only other such call within a statement, `confirm_reads`, accepts both kinds.

## Cost

None.

## Test

`tests/regressions/cursor_lock_wait_crashes_writer.py`
