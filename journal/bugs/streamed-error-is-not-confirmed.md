# An error in a streamed row came from stale data

## Found by

An independent model tester, as an [open lead](../open-leads.md).

## Symptom

On a lagging writer, a batch with a locking view got `22012` from a row that had already changed. So did a
`SELECT` after a write under `READ COMMITTED`.

## Cause

Only the start of a statement confirmed its reads before it reported an error. A `SELECT` computes its rows later.

## Fix

`StatementExecutor::send_rows` confirms the error too, and reports `40001` if the reads were stale.

## Cost

Such an error can take one round trip to storage.

## Test

`StaleBatchTest.ErrorInAStreamedRowIsConfirmed*`
