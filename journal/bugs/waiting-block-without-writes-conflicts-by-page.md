# A waiting block whose inserts added no row conflicted by page

## Found by

An independent model tester, script `waiting_block_without_writes_conflicts_by_page.py`.

## Symptom

After two `INSERT ... ON CONFLICT DO NOTHING` that found their rows, the commit got `40001` for another row of their leaf.

## Cause

The reads were protected only after their statement, when the snapshot's pages had already recorded their leaves. Without a write, those pages were committed instead of a placement.

## Fix

Such a transaction is placed too.

## Cost

None.

## Test

The script, in `tests/regressions`.
