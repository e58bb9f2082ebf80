# A retry that waited for an advisory lock at a fixed snapshot never committed

## Found by

Independent model testers, who reported fewer commits than at commit `af8ddc8`.

## Symptom

Four clients read a row, took one advisory lock, and updated that row. In 6 s, one client made 6 commits and the others
none. Some client starved in 10 or 11 of 24 combinations of isolation level, replay and first statement. At `af8ddc8`,
that happened in 15, so the reported regression did not reproduce, but the livelock did.

## Cause

The retry took its snapshot and reserved its pages, and then waited for the lock. The holder's commit waited until that
reservation expired, and made the snapshot outdated. [Moving the snapshot](late-advisory-lock-outlasts-reservation.md)
is impossible under `SERIALIZABLE`, or if an earlier read has changed.

## Fix

After two consecutive losses that followed a wait for the same lock, `RetryLock` requests it before the retry's
reservation and snapshot. In all 24 combinations, every client then committed, within four attempts.

This was rejected earlier, because the next transaction may be no retry. So the session must hold no other lock, and
releases the request before it makes another one, which rules out a deadlock. It also releases it at a statement that
the losers did not run, at the end of the transaction, and after 2 s without use.

## Cost

A transaction that follows two such losses and is no retry can wait 2 s for that lock, and hold it for 2 s. Other
sessions see that in `pg_locks` and `pg_try_advisory_lock`. A session that already holds a named lock gets no help, nor does
a retry whose wait, or whose statements before the lock, take over 2 s.

## Test

`tests/regressions/fixed_snapshot_loses_to_lock_holder.py`
