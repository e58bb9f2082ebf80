# A deadlock was missed after the loss of a zone, or on slow links

## Found by

Independent model testers, scripts `deadlock_is_missed_after_zone_loss.py`, `deadlock_is_missed_on_slow_links.py`.

## Symptom

Both transactions waited until `statement_timeout`. On slow links, `pg_locks` showed no row lock.

## Cause

A holder with four grants had only two after the loss, so no listing showed it as granted. A listing also ended after
100 ms without any reply.

## Fix

A writer repeats a held claim if a replica has refused it. A listing waits up to 2 s for a quorum of each replica set.

## Cost

`pg_locks` takes 2 s while a segment lacks a quorum.

## Test

The scripts are in `tests/regressions`.
