# A retry reserved a queue's last leaf after it had been split

## Found by

An independent model tester.

## Symptom

A worker took the newest jobs and inserted a unique key for each, beside a producer and a purge of such keys. All 20
attempts got `40001`.

## Cause

A regression of [protecting inserted keys](unique-key-does-not-protect-search.md), in no release. The retries of a
protected search depend on their reservation, but the producer had always moved on to a new leaf.

## Fix

After five losses on unreserved pages, a small retry also reserves the leaves that were split off, as a large one does.

## Cost

That worker commits its seventh attempt.

## Test

`tests/regressions/unique_result_starves_worker.py`
