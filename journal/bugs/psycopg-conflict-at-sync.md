# psycopg hides the conflict of an autocommit pipeline (open)

## Found by

An independent model tester, script `psycopg_conflict_has_no_sqlstate.py`.

## Symptom

`executemany(returning=True)` raises `IndexError` or `OperationalError` instead of `40001`. Nothing has been committed.

## Cause

psycopg reads the results before it sends Sync, and then expects no error. It fails in the same two ways if PostgreSQL 15 reports a deferred unique key there.

## Fix

None was attempted. A commit at the Flush would survive a later error of the pipeline, and a re-execution would change results that the client has read.

## Test

That script, in `tests/known_issues`, is expected to fail.
