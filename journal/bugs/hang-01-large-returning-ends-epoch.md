# HANG-1: a large `INSERT ... RETURNING` ended epoch after epoch

## Found by

An independent model tester, report `clients`.

## Symptom

Returning a million rows stalled the event loop for over 1 s, in every execution.

## Cause

Buffered rows involve no tree operation, and only those yielded.

## Fix

`RowStream` checks for an interrupt, and so yields, for each row. That also covers `FETCH`, replay
and the buffering of a cursor.

## Cost

One check per row. Not measured.

## Test

`LargeBatchTest.SendingBufferedRowsChecksForInterrupts`
