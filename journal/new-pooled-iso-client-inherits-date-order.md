# Behind pgbouncer, JDBC inherits another client's date order (open)

## Found by

An independent model tester, report `pooled-clients`.

## Symptom

`COPY` read `02/01/2027` in the order of the previous client, instead of failing with `22007`.

## Cause

JDBC starts with `DateStyle=ISO`, so pgbouncer sends `SET DateStyle='ISO';`, which keeps the order, as in
PostgreSQL.

## Fix

None. Treating that text as a reset was considered and not built: a direct client can send the same bytes after
choosing `DMY`, and its date literals would then silently be read month first.

## Cost

None.

## Test

`tests/known_issues/pooled_iso_client_inherits_date_order.py` is expected to fail.
