# Behind pgbouncer, JDBC inherits another client's date order (open)

## Found by

An independent model tester, report `pooled-clients`.

## Symptom

`COPY` read `02/01/2027` in the order of the previous client, instead of failing with `22007`.

## Cause

JDBC starts with `DateStyle=ISO`, so pgbouncer sends `SET DateStyle='ISO';`, which keeps the order, as in
PostgreSQL.

## Fix

Tried, and undone. The attempt marked the order as inherited after exactly that text, reported it as `ISO`, and made `COPY`
refuse the date. Report `catalog-spill-fixes` showed that a client that chose `DMY` and then sent the same text lost its order in
pgbouncer, and stored wrong dates. That was worse, because PostgreSQL 15 inherits the order too, but keeps a client's own.

Treating the text as a reset has the same defect: a writer cannot tell pgbouncer's bytes from a client's.

A second reader tried a third way: keep the order, and report it in a spelling that marks it as unconfirmed for `COPY`. A prototype of the report alone showed that
pgbouncer then stores that order as the client's own. Its later statements read `02/01/2027` day first also on a connection with the default order, where they now read it month first.
That adds wrong dates, so it was undone. Marking the order without a report would refuse the `COPY` of the client that chose it, because pgbouncer sees no difference and sends that client no `SET`.

## Cost

None.

## Test

`tests/known_issues/pooled_iso_client_inherits_date_order.py` is expected to fail.
`tests/regressions/pooled_client_loses_own_date_order.py` fails with the attempt.
