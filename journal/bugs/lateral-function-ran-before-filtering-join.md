# A function in `FROM` failed on rows that an earlier join excludes

## Found by

Independent model testers, script `lateral_function_runs_before_filtering_join.py`.

## Symptom

`jsonb_to_record` gave `22023` for the events of other kinds.

## Cause

A function is estimated at few rows, so it was joined first. A semijoin went below a lateral item only if that was memoized.

## Fix

A lateral function that can fail follows each input that is written before it and can be joined without its columns, and the semijoins that do not read it.

## Cost

If that join multiplies the rows, the function is called more often. Not measured.

## Test

`tests/sql/scripts/unused_computations.sql`, and the script in `tests/regressions`.
