# WRONG-30: Behind pgbouncer, `COPY` accepts an ambiguous date (partly fixed)

## Found by

An independent model tester, report `clients`.

## Symptom

After another client's `SET DateStyle = DMY`, a client that had chosen no order got `02/01/2027`
read month first instead of `22007`.

## Cause

The writer reports an unchosen order as `ISO, MDY`, as PostgreSQL does. pgbouncer restores that text
with `SET`, which is also how a user chooses.

## Fix

pgbouncer's own statement, exactly `SET DateStyle='ISO, MDY'`, resets the setting if the current order is
`DMY` or `YMD` and the connection started without a choice.

Three other designs were rejected. Reporting `ISO` alone would make pgbouncer keep the other client's
`DMY`. Taking every `SET` of that text for no choice would fail programs that choose in that way. A text of
Quorate's own, such as `ISO, MDY, DEFAULT`, differs from PostgreSQL for every driver that reads the parameter.

**Open:** another client's choice of `MDY` does not change the reported text, so pgbouncer restores nothing,
and the next client inherits the choice.

## Cost

A program that changes from `DMY` to `MDY` with exactly that spelling gets `22007` for an ambiguous date.
So does a pooled client that chose `MDY` in an earlier transaction.

## Test

`tests/regressions/pgbouncer_disables_ambiguous_date_check.py`.
`tests/known_issues/pgbouncer_shares_month_first_choice.py` shows what remains.
