# HANG-7: Separators that a restart has lost are never restored

## Found by

An independent model tester, report `large-transactions`.

## Symptom

After a restart that followed a bulk load, every key lookup took 6 to 16 s.

## Cause

A missing separator was posted only if searches reported it in two consecutive periods of 500 ms. A search
that took longer never did.

## Fix

One report suffices. It is still delayed by a period, so that the writer of the split normally posts first.
The first lookup after the restart remains slow.

## Cost

More background transactions that find the separator present, and write nothing. Not measured.

## Test

`MissingSeparatorTest.OneSearchRestoresTheSeparatorsOfACrashedWriter`
