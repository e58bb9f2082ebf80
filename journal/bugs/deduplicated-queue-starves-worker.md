# A worker of a deduplicated queue starved

## Found by

An independent model tester, report `daily-use`.

## Symptom

After one `DO NOTHING` conflict on a queue, a worker that claimed and deleted three jobs failed 20 of 20 attempts.

## Cause

A regression of [protecting deleted keys](do-nothing-passes-delete-before-search.md), in no release. The marker
covers the whole index forever, so each new job failed the later searches.

## Fix

That fix is undone for one case: the deletion of a claimed job does not protect searches of its own table.

Treating the conflict as a shared lock of the row was rejected, because each duplicate would fail the job's worker.

## Cost

That case keeps its wrong answer: a producer's duplicate finds the deleted job, and the worker misses another job of
the same producer, which stays in the queue.

## Test

`tests/regressions/deduplicated_queue_starves_worker.py` and `SkipLockedTest.DeletedJobProtectsASearchOfAnotherTable`.
The wrong answer was [fixed later](do-nothing-passes-deleted-job.md).
