# A lock holder on private pages counts as one without writes

## Found by

An independent model tester, script `unbuffered_lock_holder_counts_as_reader.py`.

## Symptom

A one-shot or schema-changing holder of `LOCK TABLE` committed a write skew with an open reader. A lone one-shot `SHARE` holder that wrote its table always got `40001`.

## Cause

`exclude_open_writes` compared an empty `optional` write count with 0.

## Fix

It asks `UsedTrees`, which records the writes of every kind of transaction.

## Test

`tests/regressions/unbuffered_lock_holder_counts_as_reader.py`
