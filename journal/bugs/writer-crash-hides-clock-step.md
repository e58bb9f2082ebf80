# A crash hid a small clock step from a restore

## Found by

An independent model tester, with `writer_crash_hides_small_clock_step.py`.

## Symptom

A restore by time included a later commit, and exited with 0.

## Cause

The report of an uncertain commit needed the step of the following writer, which died before it made one.

## Fix

It also counts a log whose epoch ends within 2 s of another's step without a step of its own.

## Cost

A restore to that instant needs `--occurrence`.

## Test

`tests/regressions/writer_crash_hides_small_clock_step.py`,
`ClockStepTest.WriterThatStopsBeforeItFollowsAForwardStepIsReported`
