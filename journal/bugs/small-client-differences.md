# Small differences of parameters, pipelines, timeouts and `COPY`

## Found by

Independent model testers, script `small_client_differences.py`.

## Symptom

A last CSV line `\.` without a line ending was dropped. JDBC's `CallableStatement` and a parameter with the OID of a domain got `0A000`. A second `DISCARD ALL` in a pipeline failed.
The idle timeout of a failed block still applied. A script that took a free advisory lock had one `statement_timeout` for all its statements.

## Cause

The first five were missing cases. The restart for a lock counted as a re-execution, which never restarts the timer.

## Fix

They follow PostgreSQL. Each statement of a one-shot transaction starts the timer once, and once more after a restart for a lock or for the first turns of its rows.

Two cases were not attempted, and remain in the script: a write between the fetches of a portal that calls a volatile routine, and the re-execution of `COPY (UPDATE ...) TO STDOUT`.
Calling the routine ahead would hide that write from its queries, and a re-execution would have to withhold the output of `COPY`, which is streamed. Both fail without an effect.

## Cost

A CSV that ends in `\.` without a line ending has one more row, or fails if the table has several columns.

## Test

`tests/regressions/client_requests_differ.py`.
