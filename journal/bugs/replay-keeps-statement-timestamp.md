# A replayed loser kept a `statement_timestamp()` from before the winner's

## Found by

An independent model tester, report `billing-record`.

## Symptom

With replay, a ledger row that followed `FOR UPDATE` was dated before the row that it had read. The next balance omitted its charge.

## Cause

[The fix for `clock_timestamp()`](replay-keeps-outdated-clock.md) did not cover this function, and a replay restored its old value.

## Fix

The function declares that the order of the commits matters. A replay reads the clock again, except for the first statement,
whose timestamp is `now()`. At first, it did so for each statement of one message. A tester showed that, report
`late-sql-fixes`. Statements that shared a timestamp now still do.

## Cost

Such a transaction is re-executed after each page conflict, and its replay gets `40001` if it has returned the value. Not measured.

## Test

`tests/regressions/replay_keeps_statement_timestamp.py` and `replay_splits_statement_timestamp.py`
