# A claimed job did not protect a later search of its queue

## Found by

An independent model tester, from reading the fix of [the same bug for other tables](skip-locked-search-ignores-lock-rival.md).

## Symptom

A `READ COMMITTED` worker claimed a task and found no subtask with `SKIP LOCKED`. A rival inserted one, whose
foreign key refers to that task. Both committed.

## Cause

Claimed jobs were exempt, so that a steady producer would not fail the workers that claim several.

## Fix

The exemption now needs evidence that nobody has passed the lock. The table must never have been read
`FOR SHARE`. Under replay, the watch must show no other lock. For each foreign key, the index range of the job's
children must be unchanged, unless the worker deletes the job, which validates that anyway.

A mark in the redo of each foreign key check was rejected, because every child insert would read the lock table.

## Cost

Without that evidence, a new job in the searched range fails the commit, and the retry
[reserves that range](named-lock-retry-starves.md). A child that is inserted and deleted again before the
worker commits is not noticed.

## Test

`SkipLockedTest.ClaimedJobProtectsALaterSearchOfItsQueue`. `tests/known_issues/new_job_fails_protected_search.py` shows the cost.
