# A large block that inserts random keys loses in every retry (open)

## Found by

An independent model tester, report `billing-record`.

## Symptom

A transaction block inserted 400 rows of 100 kB with `gen_random_uuid()` keys, beside 24 clients that inserted small rows.
All 25 immediate retries got `40001`. It committed at once with a `bigserial` key, or as a one-shot transaction.

## Cause

From reading the code: after `RowTransaction::stop_buffering`, the block conflicts by page. Its retry reserves the leaves
of the failed attempt, but generates other keys, and so writes other leaves.

## Fix

No fix was attempted. `docs/schema-design.md` states the limit.

## Test

`tests/known_issues/large_insert_with_random_keys_starves.py` is an expected failure.
