# A Flush missed a Sync that had arrived

## Found by

A lead of an independent model tester.

## Symptom

The pipeline was interactive, so its client got the `40001` of a conflict.

## Cause

The search for the Sync ended with the connection's read buffer, which starts at 4 KiB.

## Fix

It also takes the input that the stream has received, without waiting for more.

## Cost

None.

## Test

`CommandLoopTest.AFlushFindsASyncBeyondTheReadBuffer`.
