# A deleted unique key did not protect a later search

## Found by

An independent model tester, report `row-lock-fixes`.

## Symptom

A `READ COMMITTED` worker deleted a route's pending mark, and claimed its jobs with `SKIP LOCKED`. A producer added
a job, and its `ON CONFLICT DO NOTHING` still found the mark. Both committed, and the job had no mark.

## Cause

PostgreSQL makes such an insertion wait for the deletion. Here it left no trace, so the
[search was not protected](skip-locked-search-ignores-lock-rival.md).

## Fix

The first `DO NOTHING` or caught unique violation on an index sets a marker, as the first `FOR SHARE` of a table
does. Erasing a key of such an index protects the later searches.

Protecting after every deletion was rejected, because a steady producer would fail each worker that deletes one
job and claims another.

## Cost

A claimed job is [exempt for its own queue](deduplicated-queue-starves-worker.md). An update that keeps the key still protects
nothing against `DO NOTHING`.

## Test

`SkipLockedTest.ErasedUniqueKeyProtectsALaterSearch` and `tests/regressions/do_nothing_passes_delete_before_search.py`
