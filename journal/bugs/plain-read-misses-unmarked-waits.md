# A read after a write passes four more waits of PostgreSQL

## Found by

An independent model tester, script `plain_read_misses_unmarked_waits.py`.

## Symptom

A worker wrote a row and counted no job. A producer committed a job, and then saw the row as it was, in a statement that PostgreSQL blocks. Both committed.

## Cause

The worker's count was validated only if a marker showed that someone had waited on that table. Four kinds of wait set no marker.

## Fix

The markers are deleted, and every read after the first write is validated. See [the decision](../decisions/read-committed.md), which also has the cost.

## Test

`tests/regressions/plain_read_misses_unmarked_waits.py`
