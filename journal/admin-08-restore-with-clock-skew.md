# ADMIN-8: Clock skew omitted commits from a restore by time

## Found by

An independent model tester, report `backup`.

## Symptom

With one writer's clock 2 s ahead, a restore to a time from the other writer had 174 of its 300
earlier commits.

## Cause

An entry could have an earlier commit time than its dependencies, without which it cannot be
restored.

## Fix

A writer's wall clock is a hybrid clock: it advances to the commit time of each applied entry (B8).
Commit times and `clock_timestamp()` both use it.
Storage nodes also relay the fastest writer's time in `sync_logs`.

Including the later dependencies in the restore was rejected: with a time from the fast writer, that
restores the mistake that the operator wants to omit.

What remains: a lead above 10 s is not followed, because one wrong clock would otherwise change
`now()` everywhere, and archives of earlier releases keep their times. One time then names two
instants, so no choice is right for both writers. The restore reports the omission.
It then exits with 1 (`tests/known_issues/restore_with_clocks_over_10_s_apart.py`).

## Cost

`now()` can be up to 10 s ahead of a writer's system clock, and returns at 1 ms per second. One more
clock read for each timestamp and two for each entry, unmeasured.

## Test

`tests/regressions/restore_by_time_omits_commits_with_clock_skew.py`, `HybridClockTest`.
