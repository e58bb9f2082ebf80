# A block with replay returned its own outdated copy

## Found by

An independent model tester, script `replayed_block_reads_stale_copy.py`.

## Symptom

Under `READ COMMITTED`, `INSERT ... SELECT` copied an outdated row, and a later query returned the copy without `40001`.

## Cause

A positive row count is exempt from confirmation, because an error would prevent the replay. Its reads were forgotten.

## Fix

They are compared too. If one is outdated, the row count is still sent, but any other result that reads a written tree gets `40001`.
A tester's `replayed_block_reads_stale_temporary_copy.py` read the copy from a temporary table and from a setting, so every other result now gets the error.

## Cost

Such a block gets the error instead of a replay. The row count itself is still confirmed only by the `COMMIT`.
A tester's load lost a fifth of its replays to unrelated queries, which is [fixed](replayed-block-fails-at-unrelated-query.md).

## Test

That script, in `tests/regressions`.
