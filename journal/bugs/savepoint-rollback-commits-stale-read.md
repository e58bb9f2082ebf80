# A waiting transaction commits a stale read from a rolled-back savepoint

## Found by

Independent model testers, scripts `savepoint_rollback_commits_stale_read.py` and `setval_statement_commits_read_before_wait.py`.

## Symptom

A count under a lock missed the previous holder's commit, and a seat was booked twice.

## Cause

A rollback to a savepoint makes its reads protected ones (Q4), on the assumption that they were current. They were not if the snapshot could not move,
or if `setval` had made the statement unrepeatable while `is_in_repeatable_statement` stayed set.

## Fix

The confirmation of a result (W15) includes protected reads, and precedes any move. `prepare_side_effect` clears the flag.

## Test

Both scripts in `tests/regressions`
