# A consumer's copy differed in small cases

## Found by

An independent model tester, with `publication_differences.py`.

## Symptom

- A type change moved rows out of a condition.
- A row without a replica identity moved to another partition, and only its insertion was sent.
- An update of a key from `1.0` to `1.00` had no old key (`equal_key_update_omits_old_key.py`).
- A deletion from a table without columns had no tuple.
- `pg_subscription_rel` was missing.

## Cause

The condition was only bound again. A move was checked only as a deletion. Keys were compared by equality. An empty
row meant an absent one.

## Fix

A conversion of a column that a condition reads fails with `0A000`, as in PostgreSQL. A move checks the identity for
updates. Keys are compared by encoding. A deletion always has a tuple. The table exists, and is empty.

## Cost

Such a column must leave the condition before its conversion.

## Test

`tests/regressions/publication_differences.py` and `equal_key_update_omits_old_key.py`
