# After the archiver's clock stepped back, a restore by time omitted commits

## Found by

An independent model tester, report `installed-operations`.

## Symptom

Only the archiver's clock stepped back, by 30 s. A restore to 7 s later had 182 of 200 rows, listed 19 occurrences and exited with 1.

## Cause

The test for a step of the writers' time took the complete time as a lower bound of the archiver's clock. After such a
step it is none, and stands still, so the writers' lead seemed to fall between any two commits.

## Fix

If two commits both have write times behind the complete time, the test compares their leads over those write times.

## Cost

None.

## Test

`ClockStepTest.StepBackOfTheArchiversClockIsNoOccurrence`.
