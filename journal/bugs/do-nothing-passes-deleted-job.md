# A duplicate of a deleted job did not protect its worker's search

## Found by

It remained after the fix of [a starving worker](deduplicated-queue-starves-worker.md), which an independent model
tester found, report `daily-use`.

## Symptom

A `READ COMMITTED` worker deleted a claimed job and searched again. A producer's `ON CONFLICT DO NOTHING` found that job,
and inserted another, which the search had missed. Both committed.

## Cause

The conflict's marker covered the whole index forever, so claimed jobs had to be exempt from it.

## Fix

An insertion that finds a row with a named lock also changes a marker of that row. The exemption holds only while that
marker is unchanged. A duplicate alone, or a new job alone, still fails no worker.

## Cost

Each duplicate reads the lock table, and an interactive transaction with duplicates takes one more round trip at its
commit. On a busy machine, 200,000 duplicates took two to four times as long, slow workers lost up to 60% of their
throughput, and producers waited up to 3.1 s instead of 0.3 s. A worker whose job gets a duplicate loses to a new job in its searched range, until its
retry reserves that range.

A large or schema-changing producer only lists the marker in its log entry. From reading the code, a worker on another
writer can commit before that entry is applied there.

## Test

`tests/regressions/do_nothing_passes_deleted_job.py`
