# A replay skipped a deferred trigger, or reordered the writes of a portal

## Found by

An independent model tester, scripts `replay_skips_deferred_trigger.py`, `replay_reorders_portal_fetches.py`.

## Symptom

A replayed transaction committed without the write and the check of a deferred trigger that marks its run with
`set_config`. A function that a portal called stored the `currval` of the first fetch in each row.

## Cause

The replay fired the deferred triggers with the settings that their first firing had left. It also computes all rows of
a query together, at the position of its start, and compares only the returned rows.

## Fix

The commit restores the settings from before the deferred triggers. The recording stops when a query with a volatile
call continues after another query or a change of the settings.

## Cost

A transaction with such interleaved fetches gets `40001` instead of a replay.

## Test

`StatementStartTest.ReplayFiresDeferredTriggerWithOriginalSettings` and `ReplayRequiresConsecutiveFetches`. The scripts
are in `tests/regressions`.
