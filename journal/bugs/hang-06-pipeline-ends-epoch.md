# HANG-6: a pipeline of distinct statements ended the epoch

## Found by

An independent model tester, report `clients`.

## Symptom

70,000 Parse messages stalled the event loop for 2.7 s.

## Cause

`Batch::find_segment` parsed them all without yielding.

## Fix

The inspection and the execution of steps both yield, by count and by time.

## Cost

Not measured.

## Test

`LargeBatchTest.InspectionOfAPipelineYields`
