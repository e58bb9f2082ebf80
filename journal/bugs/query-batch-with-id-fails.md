# `SELECT txid_current(); TABLE t` gets `40001`

## Found by

An independent model tester, report `snapshot-fixes`.

## Symptom

About 1 of 200 such messages failed beside an update on another writer. `9e4685c` passed 1,500, so this is a
regression.

## Cause

A batch of queries took no current snapshot. Its id made the commit a write, which then confirmed the lagging
read. `nextval`, `setval` and a locking view after a read had the same effect.

## Fix

A batch of several queries is planned before its snapshot. If a plan writes, locks or asks for the id, the batch
synchronizes as a block does. The confirmation remains for a batch whose plans change while it runs, as after
`set_config('search_path', ...)`.

Synchronizing every batch would be simpler, but would add a round trip to each pipeline of reads.

## Cost

Such a batch takes one round trip to storage. So does one with `EXECUTE`, or with over 256 statements or messages.

## Test

`StaleBatchTest`, `tests/regressions/query_batch_with_id_fails.py`
