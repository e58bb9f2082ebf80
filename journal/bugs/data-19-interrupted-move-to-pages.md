# DATA-19: After a timeout and ROLLBACK TO, scans show the wrong own rows

## Found by

An independent model tester, report `transactions`.

## Symptom

Scans omitted earlier rows of the transaction, or showed rolled-back ones. Everything else failed with the old
`57014`.

## Cause

The timeout interrupted the move from the row buffer to private leaves. The transaction had already stopped
using the buffer, and scans read the half-written leaves.

## Fix

After any failure of the move, the private leaves are discarded and the transaction keeps buffering. The
failed state no longer exists. Masking interrupts would have left it for other failures, such as a page fetch.

## Cost

The move starts over in a later statement.

## Test

`PrivateStateTest.InterruptedMoveToPagesKeepsTheBufferedWrites`
