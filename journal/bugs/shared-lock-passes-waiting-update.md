# A shared lock without a turn passed a waiting `UPDATE`, and both committed

## Found by

An independent model tester, script `shared_lock_passes_waiting_update.py`.

## Symptom

An auditor saw a new job and an uncleared mark under `FOR SHARE`. The worker that had cleared the mark, and then counted no job, committed afterwards.

## Cause

A shared lock that commits first counts as the earlier one. Among sessions that do not wait, the holder's later reads are validated,
so nothing orders it before the shared lock. A protected read (Q4) ignores the commits of waiting sessions, and so completed a cycle.

## Fix

Each row has a second [guard](shared-lock-passes-open-update.md), which only shared locks without turns disarm. A waiting transaction
arms those of its exclusive locks before its next statement. It validates them only if a protected read has really changed.

## Other options

These were rejected by reasoning, without a trial.

| Option | Objection |
|---|---|
| Every shared lock asks the replicas for the row's turn | A round trip for each foreign key check, also where no session waits |
| The holder fails after any commit without turns | Unrelated tables would fail it, and a shared lock without writes is in no log entry |

## Cost

The first such transaction on each table commits a guard and waits for every writer. Foreign key checks on that table then validate one more
page. Beside shared locks of sessions that do not wait, guards have to be armed again, and a holder with an outdated read can get `40001`. Not measured.

## Test

The script, in `tests/regressions`.
