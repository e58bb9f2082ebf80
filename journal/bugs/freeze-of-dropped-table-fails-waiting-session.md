# The freeze of a dropped table gave `40001` to waiting sessions

## Found by

`WaitingScheduleSearchTest`, seed 18.

## Symptom

A statement that had waited for a row got `40001`, although no session of its schedule locked or altered a table.

## Cause

A migration had lost in an earlier schedule. The next transaction of its connection counted as its retry, and published and withdrew a freeze.
Each is a schema change, after which a waiting transaction cannot move to a new snapshot. The table had been dropped, so the freeze was empty.

## Fix

No freeze is published for a retry if none of its tables exists. The first attempt covered only the [late retry](migration-retry-on-new-connection.md), which had the same bug, and seed 18 still failed.

## Cost

While the table exists, such a transaction is indistinguishable from the retry when it takes its snapshot. Its freeze, at most one for each lost attempt, still counts as a schema change. `docs/waiting.md` now says so.

## Test

`tests/regressions/freeze_of_dropped_table_fails_waiting_session.py`
