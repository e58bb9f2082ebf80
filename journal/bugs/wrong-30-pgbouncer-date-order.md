# WRONG-30: Behind pgbouncer, `COPY` accepts an ambiguous date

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

That left another client's choice of `MDY`, which did not change the reported text. The writer now reports that
choice as `ISO,MDY`, so pgbouncer keeps it per client. `SHOW` is unchanged, as is the text for a client that
chooses nothing. pgbouncer compares without case, so lower case would not do.

A client can repeat its choice in pgbouncer's spelling. So a chosen `MDY` is reset only by a Query message of
pgbouncer's format, outside a transaction block, on a connection that psql did not start.

## Cost

A program that changes from `DMY` to `MDY` with exactly that spelling gets `22007` for an ambiguous date.
So does one that sends it twice, as a message of its own with the semicolon.

## Test

`tests/regressions/pgbouncer_disables_ambiguous_date_check.py`,
`tests/regressions/pgbouncer_shares_month_first_choice.py` and
`SettingsTest.ReportsAChoiceOfMonthFirstUntilAPoolerRestoresTheDefault`
