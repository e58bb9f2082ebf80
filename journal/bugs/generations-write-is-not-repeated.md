# A failed write of `generations` was not repeated

## Found by

Reading the code.

## Symptom

In a unit test, a node learned of a removal while it could not write that file. After its next restart, it admitted the removed node.

## Cause

The file was written only when an entry changed.

## Fix

The node repeats a failed write every 100 ms, and logs the first failure.

## Cost

None.

## Test

`GenerationRegistryTest.FailedWriteIsRepeated`
