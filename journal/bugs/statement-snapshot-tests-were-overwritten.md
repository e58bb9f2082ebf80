# Eighteen tests of statement snapshots were overwritten

## Found by

An independent model tester, in an audit of the tests.

## Cause

Commit `9c8420ec` gave new tests the name of an existing file.

## Fix

They are restored as `SnapshotChoiceTest`, in `tests/sql/session/snapshot_choice_test.cc`.
