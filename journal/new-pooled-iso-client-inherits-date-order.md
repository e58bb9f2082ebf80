# Behind pgbouncer, JDBC inherits another client's date order

## Found by

An independent model tester, report `pooled-clients`.

## Symptom

`COPY` read `02/01/2027` in the order of the previous client, instead of failing with `22007`.

## Cause

JDBC starts with `DateStyle=ISO`, so pgbouncer sends `SET DateStyle='ISO';`, which keeps the order. The writer
went on counting that order as a choice. PostgreSQL 15 behind pgbouncer 1.18 passes the order on in the same way.

## Fix

That statement still keeps the order, but marks it as inherited unless the connection started with it. It does so
only in a Query message of pgbouncer's format, as in [WRONG-30](wrong-30-pgbouncer-date-order.md). Under an inherited
order, `COPY` refuses an ambiguous date, including `020103`, and `02-Jan-03` if the order is `YMD`.

The writer reports an inherited order as `ISO`. That differs from every chosen order and from the default, so
pgbouncer restores those for their clients.

A reset was rejected: a direct client can send the same bytes after choosing `DMY`, and its date literals would then
silently be read month first. So literals and parameters are still read in the inherited order, as in PostgreSQL.

## Cost

A direct client other than psql that chooses an order and then sends exactly `SET DateStyle='ISO';` outside a
transaction block gets `22007` from `COPY` for an ambiguous date.

## Test

`tests/regressions/pooled_iso_client_inherits_date_order.py` and
`SettingsTest.PoolerIsoAssignmentKeepsTheDateOrderAndReportsNoChoice`
