# pgbouncer keeps using a partitioned writer (open)

## Found by

An independent model tester, report `pooled-clients`.

## Symptom

Every transaction gets `57P03`, also on new client connections, although pgbouncer's load balancer would choose a
healthy writer.

## Cause

The error does not close the connection, so pgbouncer returns it to its pool until `server_lifetime` ends.

## Fix

None. Closing the connection at a `57P03` after 30 s of unavailability was considered and rejected: `quorate
restore` and `bench` retry on one connection for 5 minutes, and would no longer outlast such an outage. They have to
reconnect first, or the client has to choose the behavior with a new setting. A short `server_lifetime` avoids the
bug, as the test's `--control` shows.

## Cost

None.

## Test

`tests/known_issues/pgbouncer_never_leaves_partitioned_writer.py` is expected to fail.
