# A waiting portal committed the writes of rows that were never fetched

## Found by

An independent model tester, script `waiting_portal_commits_unfetched_rows.py`.

## Symptom

An Execute with a row limit of 1 inserted a charge for each of three rows.

## Cause

A waiting statement computed all rows, so that it could be repeated.

## Fix

If the rows have side effects, each fetch is a waiting statement that computes only its own rows.

## Cost

Only the first fetch can be repeated, so a later one gets `40001` if a row has changed. A statement that buffers the
portal makes its later fetches fail with `0A000`.

## Test

The script and `waiting_cursor_writes_for_each_fetch.py` are in `tests/regressions`.

Another independent model tester found the same bug in release 0.4.0: `tests/regressions/waiting_portal_ignores_row_limit.py`.
