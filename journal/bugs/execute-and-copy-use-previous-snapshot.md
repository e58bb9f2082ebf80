# The arguments of EXECUTE, and COPY, read the previous snapshot

## Found by

An independent model tester, scripts `execute_argument_reads_stale_rows.py`,
`execute_with_function_argument_crashes_writer.py`, `copy_and_execute_use_previous_snapshot.py`.

## Symptom

`EXECUTE set_balance(get_balance() + 10)` lost a deposit, under `READ COMMITTED` and in a replay. In autocommit mode,
such an argument could abort the writer. After a write, `COPY` and `CREATE TABLE AS` missed an earlier commit.

## Cause

The arguments were evaluated before `begin_query`, which renews the snapshot and requires that a single query has read
nothing yet. A replay reused their values. `COPY` and `CREATE TABLE AS` never moved the snapshot.

## Fix

`EXECUTE` begins its query first, as one that reads tables if an argument calls a routine, and evaluates the arguments
at that snapshot. Such an argument stops the recording. Running the arguments as a query of their own was rejected,
because they would then have another snapshot than their statement. `COPY` and `CREATE TABLE AS` move to a current
snapshot.

## Cost

Under `READ COMMITTED`, one round trip for each of these commands after a write. No replay after an argument that calls
a routine.

## Test

`StatementStartTest.ArgumentsAndCreateTableAsSeeEarlierCommit`. The scripts are in `tests/regressions`.
