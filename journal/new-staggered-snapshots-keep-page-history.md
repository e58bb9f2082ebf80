# Snapshots that start a few seconds apart keep the whole history of a hot page (open)

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: many open snapshots that start seconds apart, beside a hot row. Storage nodes keep the page's whole
history: 1.2 GiB each with 17 snapshots.

## Cause

`try_compact` collects only between snapshots that are over 4,096 versions apart, so the fix of
[HANG-2](hang-02-page-history-grows.md) does not cover this. This comes from reading the code.

## Fix

Not attempted.

## Test

`tests/known_issues/staggered_snapshots_keep_page_history.py`, an expected failure. It needs 7 GB of memory,
so CI does not run it.
