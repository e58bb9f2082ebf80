# An idle timeout closed a connection between a Flush and its Sync

## Found by

An independent model tester, report `application-sql`.

## Symptom

A psycopg pipeline that processed its rows for longer than either idle timeout lost its connection.

## Cause

The timer ran before every message. PostgreSQL starts it only at ReadyForQuery.

## Fix

A session has no idle timeout after a batch that succeeded without a Sync.

## Cost

As in PostgreSQL, a client that stops there keeps its transaction and its locks.

## Test

`tests/regressions/idle_timeout_closes_open_pipeline.py`
