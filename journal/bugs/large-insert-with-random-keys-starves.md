# A large block that inserted random keys lost in every retry

## Found by

An independent model tester, report `billing-record`.

## Symptom

A transaction block inserted 400 rows of 100 kB with `gen_random_uuid()` keys, beside 24 clients that inserted small rows.
All 25 immediate retries got `40001`. It committed at once with a `bigserial` key, or as a one-shot transaction.

## Cause

After `RowTransaction::stop_buffering`, the block conflicts by page. Its retry reserved the leaves
of the failed attempt, but generated other keys, and so wrote other leaves.

## Fix

A retry that writes over 64 leaves of a tree, and loses on one that it had not reserved, reserves the whole tree from then on, or its last
16,384 leaves. One with over 16 leaves does so after five such losses.

## Cost

All writes to that table or index wait for the retry, whose first query reads those leaves and claims 6,400 a second. In a tree of over 128 MB, random keys can still lose.

## Test

`tests/regressions/large_insert_with_random_keys_starves.py`
