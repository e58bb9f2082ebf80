# The first `test_decoding` slot moved a `REPEATABLE READ` snapshot

## Found by

An independent model tester, as a lead without a script.

## Symptom

After `SELECT 1` and the creation of the slot, a block saw a commit that had followed its first query.

## Cause

The [fix for blocks that write](slot-creation-fails-its-block.md) replaced every snapshot through which no table had been read.

## Fix

The snapshot is replaced only if the request that creates the slot has taken it.

## Cost

A block with any earlier query gets `40001` if it then writes, like one that has read a table.

## Test

`tests/regressions/slot_creation_moves_snapshot.py`
