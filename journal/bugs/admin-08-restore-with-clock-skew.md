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

A lead above 10 s is not followed, because one wrong clock would then change `now()` everywhere. One time
so named two instants, and no restore was right for both writers. B9 removes the second one: a writer
ignores its system clock while that is over 8 s from most storage nodes' and from another writer's.
The storage nodes' clocks alone were rejected as a reference, because nothing had required them to be right.

After a step back of the time that the writers follow, and in archives of earlier releases,
[times repeat](restore-includes-slow-writers-later-commit.md).

## Cost

`now()` can be up to 10 s ahead of the reference, and returns at 1 ms per second. One more
clock read for each timestamp and each `sync_logs` request, and two for each entry, unmeasured. Wire protocol 4.

## Test

`tests/regressions/restore_by_time_omits_commits_with_clock_skew.py` and `restore_with_clocks_over_10_s_apart.py`,
`HybridClockTest`, `ReferenceClocksTest`, `WriterClocksTest`.

## Delayed requests

A writer with a wrong system clock took each storage time as read when it had sent the request. Once its time could no longer go
back, every delayed request advanced it, by 20 ms under load, and the other writers followed. Restores then reported those
steps: `restore_with_clocks_over_10_s_apart.py` failed 5 of 6 runs. The time now counts as read when the reply arrives, and 13 of 13 passed.
