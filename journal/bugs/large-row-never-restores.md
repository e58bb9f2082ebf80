# The logical restore of one large row never ends

## Found by

An independent model tester, report `operator-faults`.

## Symptom

With one writer thread, `COPY` of a row with two `bytea` values of 60 MB stalled the writer for 1.3 to
1.5 s. It lost 17 epochs in 45 s, and each attempt got `40001`.

## Cause

The loops that unescape a field and decode its hexadecimal digits did not yield.

## Fix

The byte loops of `COPY`, `bytea` and array elements yield in both directions if the value has 64 KiB or
more. The longest remaining stall of the script was 0.5 s, on an overloaded machine.

## Cost

One comparison per byte. Not measured.

## Test

`TimeSliceTest.ByteLoopsYieldWithinALargeValue` and `CopyTimeSliceTest.LargeFieldYields`. The loops for
array elements have no test.
