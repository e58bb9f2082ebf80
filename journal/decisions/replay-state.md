# What a re-execution repeats

## Problem

A replay lost an update, gave out one sequence value twice, and inserted into a table on which its
role had no privilege. Each had state that outlives a statement and that the replay did not know of.
Per-transaction state was reset by hand in four places, and a statement had to opt out of replay.

## Decisions

`TransactionState` is reset as a whole when a transaction ends, and its `ExecutionState` when an
execution starts. `ParsedStatement::is_replayable` lists the statements that allow a replay.

| State | Chosen | Rejected |
|---|---|---|
| `set_config` | Its effect is part of the query's digest | No replay after any call: many applications start each transaction with a constant one |
| `setval` | A log of calls for each counter. A repeated call has no effect, and a different one is `40001` | Running it again: other sessions may have taken values since the first call |
| Schema and privileges | Compare the objects that the plans reach | Any catalog change forbids a replay. That was the first version; it fails transactions during unrelated migrations. Checking only privileges: an `INSERT` still binds to other columns |
| Definition of a sequence | Read it in the transaction that reserves a range, and check the schema version once for each statement | Keeping the old counter after `RESTART`: no duplicates, but an open transaction continues with the old values |

Checking the definition only at a reservation is not enough: a session with a cached range would
ignore a `RESTART`.

## Accepted and ignored options

Measured with two writers and six storage nodes on one busy machine, one run each, from Python.

| Option | Now | Before | After |
|---|---|---|---|
| `CACHE 1`: of 2,000 serial inserts on four connections, those that a poller on `id > last` would see | Honoured | 512, at 1.34 ms each | 2,000, at 2.44 ms each |
| `synchronous_commit = remote_apply`: median commit | Honoured, by marking a schema change of an empty tree | 1.24 ms | 2.55 ms |
| `NOWAIT` in an interactive transaction | `0A000`: nothing is locked, so both clients get the row | | |
| `SERIALIZABLE READ ONLY DEFERRABLE` | `0A000`: only validation shows that a snapshot is serializable | | |

`SequenceSchema` is a released format, so `CACHE` is stored in a new record type, `ObjectOption`. The
settings of roles, the locale and the collations of columns use it too.
