# The marker of a key conflict failed a migration

## Found by

An independent model tester, report `daily-use`.

## Symptom

A migration whose `DO NOTHING` skipped a row got `40001` in 15 of 15 runs, from `FOR UPDATE` of unrelated rows.

## Cause

A regression of [protecting deleted keys](do-nothing-passes-delete-before-search.md), in no release. The migration
wrote the marker to a private copy of a page that row locks also write.

## Fix

A separate transaction sets the marker just before an interactive commit.

## Cost

One more commit per index.

## Test

`tests/regressions/key_conflict_marker_fails_migration.py`
