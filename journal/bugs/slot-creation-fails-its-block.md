# A block that created the first `test_decoding` slot could not write

## Found by

An independent model tester, with `slot_creation_fails_its_transaction_block.py`.

## Symptom

The block got `40001`, and its retry `42710`, because the slot existed.

## Cause

The start of the recording is a schema change of every table, and followed the block's snapshot.

## Fix

A block that has used no table gets a new snapshot after that statement, as after an advisory lock. One that has must
keep its snapshot, and still fails above `READ COMMITTED`.

## Cost

None.

## Test

`tests/regressions/slot_creation_fails_its_transaction_block.py`.
`tests/known_issues/slot_creation_after_read_fails_its_block.py` is expected to fail.
