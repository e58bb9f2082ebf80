# A `REPEATABLE READ` replay skipped the job of the transaction that it followed

## Found by

An independent model tester, report `row-lock-fixes`.

## Symptom

Two transactions updated one route, found no job with `SKIP LOCKED`, and inserted one. With replay, both committed.

## Cause

The [earlier fix](replay-skips-unlocked-rows.md) exempted `REPEATABLE READ`, and its test expected that
commit. But PostgreSQL allows the result at no level.

## Fix

If a search follows any write or lock of its transaction, the replay reads the lock table.

## Cost

Such a replay gets `40001` if the search now finds another row.

## Test

`SkipLockedTest.ReplayFindsANewRowThatFailedTheCommit` and `tests/regressions/repeatable_read_replay_skips_new_job.py`
