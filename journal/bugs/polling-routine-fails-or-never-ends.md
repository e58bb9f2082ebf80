# A polling routine got `40001` under a scan, or never ended

## Found by

Independent model testers, scripts `polling_routine_under_scan_gets_conflict.py` and `polling_without_sleep_never_ends.py`.

## Symptom

With waiting, a function under a scan got `40001` if it polled for 0.5 s and then wrote or locked the awaited row. A loop that polled only with `UPDATE` after a write
never ended. Nor did one without `pg_sleep`, under such a scan or a writing one-shot statement.

## Cause

To confirm the reads of a loop, [its statement became unrepeatable](volatile-routine-keeps-callers-snapshot.md), so the awaited commit was a conflict. The other loops counted as bulk work.

## Fix

The repetition is only suspended. If no irreversible effect has followed, a conflict repeats the statement, up to 16 times.

`PollingDetector` recognizes the other loops: they write no row, and repeat the same queries with the same parameters for 1.5 s. An iteration of `FOR`, or a call for each
row of a statement, counts as progress. Without the first exception, a one-shot `FOR` loop with a constant query got `40001`.

## Cost

A sleeping routine that misses a commit in every execution runs 17 times before its `40001`. Under `READ COMMITTED`, a `WHILE` loop that follows a write and repeats only
constant queries for 1.5 s makes its one-shot transaction interactive. A loop that never sleeps is not recognized if its query has a changing parameter, or if it also writes.

## Test

The two scripts and `polling_routine_sees_commit_once.py`, in `tests/regressions`.
