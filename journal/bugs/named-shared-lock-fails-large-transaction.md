# `FOR SHARE NOWAIT` failed a migration that had only referenced its row

## Found by

An independent model tester, script `named_shared_lock_fails_large_transaction.py`.

## Symptom

The migration's commit got `40001`.

## Cause

The commit of [a named shared lock](shared-lock-commits-first.md) writes its leaf, and a large or schema-changing transaction validates leaves by their version.

## Fix

Before its commit, such a transaction validates the newest version of a leaf instead, if the stamps show that only shared locks have produced it.

## Cost

Its commit fetches both versions of such a leaf. It still loses on a leaf that it writes, and to a lock that commits during its own commit.

## Test

The script, in `tests/regressions`.
