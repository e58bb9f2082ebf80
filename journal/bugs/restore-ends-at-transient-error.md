# A logical restore ends at its first transient error

## Found by

A CI run of `BackupTest.BackupUnderLoadPassesTheFreightCheck`, in which the storage nodes stalled for 2 s.

## Symptom

`COPY public.shipments failed with 57P03 ...; the database is incomplete`. A backup that started during a
stall failed with `no writer is up`.

## Cause

The restore repeated only `40001`. Finding a writer, connecting, the first query of a backup, `bench check` and
the schema changes of `bench load` had one attempt each. After `08007`, `bench load` repeated a batch and
relied on a unique key to reject it, which a table need not have.

## Fix

`src/cli/client/retry.h` repeats `40001` and `57P03` for 5 minutes. A `COPY` runs in a block that fetches its
transaction id, and `pg_xact_status` resolves `08007`. A statement of a backup is repeated instead, because an
online build is several transactions: each is idempotent or fails once applied. An incomplete index is finished
or built again. A lost connection still ends the command.

The first version repeated a connection after `57P03`, but a writer without a quorum closes its port. A refused
connection is now repeated for 10 s, so a wrong port takes that long to fail. Under random pauses of 1.5 to 3 s, two of 13 runs
of `RepositoryTest` cases failed, both when the test's own connection was refused. No repository command failed.

The second version repeated only a refused connection, and `sql_commands_fail_on_short_stall.py` failed in a CI run.
A writer that loses its quorum resets the connections in the backlog of its port, and answers those that it has
accepted with `57P03`, which libpq reports only in a verbose message. Both are now repeated too. With 12 runs at a
time on 8 cores, the script had failed in 19 of 124 runs, nearly always on `57P03` between two steps of `bench load`.

## Cost

Two more round trips for each MiB, and the client repeats a conflicting `COPY` instead of the server. In single runs on a
busy machine, a restore took 5.3 s against 5.5 s before, and 6.2 s against 14.8 s with 128 connections. `bench load --scale 8`
with foreign keys, which it now checks in a transaction block, took 11.1 s against 7.7 s.

## Test

`restore_repeats_steps_exactly_once.py` and `sql_commands_fail_on_short_stall.py` in `tests/regressions`, and
`ConnectionRetryTest`.
