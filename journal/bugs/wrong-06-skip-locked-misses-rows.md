# WRONG-6: SKIP LOCKED misses acknowledged rows

## Found by

An independent model tester, report `transactions`.

## Symptom

A worker found no job although one had been acknowledged before its statement or its transaction, and
committed.

## Cause

The search was untracked, so that other workers' commits would not fail it. Nothing confirmed it if the view
could not move to the sync point, or if the transaction already held a lock.

## Fix

The search has its own `ReadMode::kSkipping`, and is logged. It is compared with the transaction's sync point
and, after an advisory lock or an earlier lock under `READ COMMITTED`, with one that the statement requests. Only a new or changed entry is a conflict,
and not that of a row that the statement tried to lock.

The first fix also checked `REPEATABLE READ` after a row lock, where PostgreSQL keeps the snapshot. A tester
showed endless `40001` from updates of rows that never matched.

Logging all untracked reads was rejected, because the scans of a migration on a busy table would always fail.

## Cost

One sync round for each such search after the first lock. Unless it can [take a new snapshot](later-skip-locked-fails.md),
such a transaction gets `40001` if a row of the
range that it searched is added or changed, even one that does not match. Its retries can lose in the same way. Not measured.

## Test

`SkipLockedTest.DoesNotMissARowThatWasCommittedBeforeALaterStatement` and `...BeforeTheTransaction`
