# A long `search_path` or SQL function body stalled a writer's thread

## Found by

An independent model tester, script `long_search_path_and_sql_body_stall_writer.py`.

## Symptom

Another session's `SELECT 1` waited for seconds.

## Cause

Neither the resolution of the path nor the validation of the body yielded.

## Fix

`search_path` has at most 256 KiB. The validation checks for an interrupt after each statement.

## Cost

A longer path fails with `54000`.

## Test

The script is in `tests/regressions`.
