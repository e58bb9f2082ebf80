# Under `REPEATABLE READ`, a function read from before its advisory lock

## Found by

An independent model tester, script `repeatable_read_function_reads_before_its_lock.py`.

## Symptom

A seat was booked twice if a `STABLE` function or a `WHEN` condition called the `VOLATILE` function that took the lock and read the bookings.

## Cause

Only under `READ COMMITTED` was a new lock handled before the queries of such a function. At the other levels, their reads were not validated.

## Fix

The lock is handled before the query at every level. The caller keeps its snapshot, so an outdated read is a conflict.

## Cost

`40001` or a re-execution where the previous holder has changed what the function reads.

## Test

The script, in `tests/regressions`, and `RoutineLockTest.OutdatedReadUnderRepeatableReadCannotCommit`.
