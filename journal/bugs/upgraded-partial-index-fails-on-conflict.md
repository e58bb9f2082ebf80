# `ON CONFLICT` did not find a partial index of 0.4.0 on an array of a domain

## Found by

An independent model tester, with `upgraded_partial_index_fails_on_conflict.py`.

## Symptom

After the upgrade, `ON CONFLICT (id) WHERE codes @> '{DE}'` got `42P10` for a domain over `char(3)`. No release has this bug.

## Cause

The statement's literal [now gets the type modifier](domain-array-operand-ignored-type-modifier.md), and the stored one lacks it.

## Fix

An index with expressions is also an arbiter if it matches the target as syntax version 1 reads it.

## Cost

The target is bound once more for each such unique index that does not match. A query still does not use that index until it is created again.
An index does not store the release that created it, so a new one with that predicate matches too: `tests/known_issues/on_conflict_matches_index_by_legacy_rules.py`.

## Test

The script, in `tests/regressions`.
