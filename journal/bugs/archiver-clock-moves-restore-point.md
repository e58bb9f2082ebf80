# The archiver's clock moved the restore point

## Found by

An independent model tester, report `platform`.

## Symptom

With the archiver's clock off by 15 s, a restore by time had 124 or 79 rows instead of 100.

## Cause

Commit times were clamped to the archiver's time, and the replay stopped by that time.

## Fix

Commit times are clamped only if they contradict each other. The replay stops only when both clocks
have passed the time. A proven lead of the archiver shortens the covered times. An idle cluster
gave no such proof, so a restore accepted times that the archive had not reached. The storage nodes now
report the writers' time in each round, and the complete time is the earlier of the two clocks (B1).

## Cost

A backup waits until its clock has passed its last commit, and fails if that takes over 60 s. The complete
time lags by one more status query. With a lead of over 5 s, the archiver reports itself as stalled.

## Test

`ArchiverClockTest`, `tests/regressions/archiver_clock_extends_coverage.py`.
