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
and, after an earlier lock, with one that the statement requests. Only a new or changed entry is a conflict,
and not that of a row that the statement tried to lock.

Logging all untracked reads was rejected, because the scans of a migration on a busy table would always fail.

## Cost

One sync round for each such search after the first lock. A transaction that claims jobs in several statements
gets `40001` if a job arrives in the range that it searched. Not measured.

## Test

`SkipLockedTest.DoesNotMissARowThatWasCommittedBeforeALaterStatement` and `...BeforeTheTransaction`
