# A block that created the first `test_decoding` slot could not write

## Found by

An independent model tester, with `slot_creation_fails_its_transaction_block.py`.

## Symptom

The block got `40001`, and its retry `42710`, because the slot existed.

## Cause

The start of the recording is a schema change of every table, and followed the block's snapshot.

## Fix

A block whose first query creates the slot gets a new snapshot after that statement, as after an advisory lock. Any other must
[keep its snapshot](slot-creation-moves-snapshot.md), and still fails above `READ COMMITTED`. Giving the old snapshot the new schema version was
considered, and not built: `CatalogCache` could then store a catalog without the recording under that version.

## Cost

None.

## Test

`tests/regressions/slot_creation_fails_its_transaction_block.py`.
`tests/known_issues/slot_creation_after_read_fails_its_block.py` is expected to fail.
