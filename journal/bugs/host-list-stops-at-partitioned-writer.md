# A host list stopped at a partitioned writer

## Found by

An independent model tester, report `pooled-clients`.

## Symptom

In the first second of a partition, while the writer still listened, psql failed with `57P03` and did not try its
second host.

## Cause

The error followed AuthenticationOk. libpq tries the next host only if `57P03` precedes it.

## Fix

AuthenticationOk is withheld until the session exists, and discarded after `57P03`. Other errors still follow it, as
in PostgreSQL.

## Cost

None.

## Test

`tests/regressions/host_list_stops_at_partitioned_writer.py` and
`ServerTest.ReportsUnavailabilityInsteadOfAuthenticationOk`.
