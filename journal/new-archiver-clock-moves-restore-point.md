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
gives no such proof.

## Cost

A backup waits until its clock has passed its last commit, and fails if that takes over 60 s.

## Test

`ArchiverClockTest`.
