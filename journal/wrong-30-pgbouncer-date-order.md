# WRONG-30: Behind pgbouncer, `COPY` accepts an ambiguous date (open)

## Found by

An independent model tester, report `clients`.

## Symptom

After another client's `SET DateStyle = DMY`, a client that had chosen no order got `02/01/2027`
read month first instead of `22007`.

## Cause

The writer reports an unchosen order as `ISO, MDY`, as PostgreSQL does. pgbouncer restores that text
with `SET`, which is also how a user chooses.

## Fix

None yet. Three designs were considered, and none was built. Reporting `ISO` alone would make
pgbouncer keep the other client's `DMY`. Taking `SET DateStyle = 'ISO, MDY'` for no choice would
fail programs that choose in that way. A text of Quorate's own, such as `ISO, MDY, DEFAULT`, should
work, but differs from PostgreSQL for every driver that reads the parameter.

## Test

`tests/known_issues/pgbouncer_disables_ambiguous_date_check.py`.
