# pgbouncer kept using a partitioned writer

## Found by

An independent model tester, report `pooled-clients`.

## Symptom

Every transaction got `57P03`, also on new client connections, although pgbouncer's load balancer would choose a
healthy writer.

## Cause

The error did not close the connection, so pgbouncer returned it to its pool until `server_lifetime` ended.

## Fix

Once the writer has been unavailable for `quorate.outage_timeout`, by default 10 s, a `57P03` is fatal. `quorate
backup`, `restore` and `bench load` retry on one connection for 5 minutes, so they disable the timeout.

## Cost

A client that retries `57P03` on the same connection loses that connection in an outage of over 10 s.

## Test

`tests/regressions/pgbouncer_never_leaves_partitioned_writer.py`.
