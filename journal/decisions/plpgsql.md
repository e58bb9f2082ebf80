# Nested statements and PL/pgSQL

Status: in use.

## Problem

Functions and triggers run statements inside another statement. The session had one statement's state, chose one-shot
execution from syntax, restarted an execution with a catchable `40001`, and had three separate lists of state to restore.

## What exists

| Part | Decision | Rejected |
|---|---|---|
| `UndoLog` | One entry type for each kind of state, with its rollback, its reset for an execution and its reset for a batch | A list of closures, which would allocate in every one-shot transaction |
| `kRestartRequested` | A code outside the range of SQLSTATEs, used only while the runner can repeat the body | An unused SQLSTATE, which `RAISE` could forge |
| `ParsedStatement::resolve_effect` | A query is one-shot if its plan locks or changes rows, or calls a `VOLATILE` routine. The result is cached by catalog and search path | Making every writing plan one-shot. A bulk `SELECT nextval` would stop streaming |
| `StatementFrame`, `NestedExecutor` | Each statement has its own event queue. `TableAccess` refuses writes where a scan could not hide them | |
| Parser | libpg_query's raw tree, from `plpgsql_yyparse` | Its JSON output, which omits the block of each variable and the scope of each expression |
| Variables | The binder resolves names to parameters, so it can report ambiguity with a column | Replacing names in the text |
| Replay | The statements of `DO` are recorded one by one. Equal results imply an equal control flow | Running the program again, which could change notices that were already sent |

The library has no catalog. It takes no variable for a cursor, so it rejects every cursor statement, and it accepts
`r.field := value` only for a variable that it knows as a record. So the driver declares every name that precedes a dot as a record in an outer
scope, and the converter replaces such a placeholder by the visible variable. The first version also took words that end a sentence in
a message for placeholders, so `RAISE 'is null.'` broke `RETURN NULL`. Placeholders also resolved names to the wrong variable, and
[were replaced](../bugs/record-field-resolved-to-another-variable.md) by our own resolution of names with dots.

## What a statement sees

A statement must not see what its functions and `BEFORE` triggers write, while those must see its earlier rows.

| Option | Verdict |
|---|---|
| A command id on each write, and a limit on each cursor | Not built. `RowBuffer` numbers its writes, but private pages, spilled pages and deferred index entries keep no history, so every one-shot write would have to record one |
| Reading each scan to its end before the first call | Not built. `LIMIT 1` would read the whole range, and the inner side of a join is opened again after the writes |
| `StatementSnapshot`: `TableWriter` records the first old version of each changed row, and `SnapshotReader` merges those into the scan | Chosen. It is independent of the kind of transaction, and a plan without nested writes pays one null test for each change and one for each scan |

A snapshot records only the tables of its plan, unless the plan also calls a stable function. It records the statement's own writes
only where the planner would have deferred them, or a trigger changes an indexed column. So a bulk `UPDATE` with an `updated_at` trigger records nothing.
`COPY` runs its plan once for each row, so all runs share one snapshot if the plan calls a stable function. The new keys spill until
that function first reads the table, so a large load with such a `CHECK` needs no memory for them.
250 random pairs of a scan and a nested write, over clustered, descending, partial, unique and sharded indexes, matched PostgreSQL.

## Routines and triggers

| Part | Decision | Rejected |
|---|---|---|
| Effect | A plan that calls a `VOLATILE` routine is one-shot. It counts as a write only if it also scans, which keeps its `READ COMMITTED` snapshot | Marking every such plan as writing, which would refuse `SELECT f()` in a read-only transaction |
| Cache | One `CompiledProgram` for each thread, definition and, for a trigger, table. An expression without a subquery or side effect is evaluated without a portal | |
| `CALL` | `SELECT * FROM p(...)` with a flag, so it has parameters, a cached plan and a replay | A utility statement |
| SQL functions | A `Program` of their statements | Inlining, which would have to preserve privileges, settings and the number of evaluations |
| Stored SQL | Resolved again at each use. A built-in function therefore wins, and a rename or a competing overload is refused | Storing function ids in the text, which no dump could restore |
| Indexes | No user-defined functions, because `CREATE OR REPLACE` would corrupt them | |
| Triggers | Part of `TableSchema`, so rule C1 aborts a write under the old definition | A catalog object of their own, which would need its own guard |
| Polling under `READ COMMITTED` | The one-shot transaction starts over as an interactive one | Re-executing after each sleep, which would never end a counted loop |

**A wrong guess.** C1 and the drop guard seemed to cover `CREATE TRIGGER` followed by a copy of the table. The simulator's
`replace_audit_trigger` failed in 2 of 100 seeds: a write that commits between that snapshot and the proposal is neither copied nor
audited. A transaction that changes the triggers of a table that it has read now locks or freezes the table. 200 seeds then passed.

## Cursors and transition tables

The library's grammar recognizes a cursor by the OID of its type, which its stubs leave zero. Rewriting the text would need a second
parser for declarations. So the executable defines the two stub functions that see the type, and the dynamic linker prefers them.
`OPEN` stores all rows, as `FOR` does, which gives every direction and needs no portal inside a re-execution.

A transition table is a set function over the rows that `TriggerQueue` has kept. Each statement that reads one copies it once.

**A trap.** A variable used to be bound with the base type of its domain. With overloads on domains, a call inside a routine would
have silently chosen the overload on the base type. Variables now keep their domain.

## Measurement

`compare.py tpcc-functions`: 3 warehouses, 24 clients in a closed loop, three alternating rounds of 8 s. Servers and clients shared
three cores of a loaded machine. Quorate completed 788, 882 and 928 new orders a second, and PostgreSQL 18 with five standbys 448, 525
and 356. That is twice PostgreSQL, and the target of three times is not shown. The interpreter has 3 to 4% of a writer's samples.

## Not built

- **A procedure's `COMMIT`** ends the unit of re-execution. Such a call could start over interactively, as polling does.
- Cursors that outlive their routine (`refcursor` values), `INSTEAD OF` triggers and SQL-standard bodies.

## Test

`UndoLogTest`, `RestartErrorTest`, `NestedStatementTest`, `TriggerTest`, `DoBlockTest`; `do_blocks.sql`, `routines.sql`, `routine_cursors.sql`, `transition_tables.sql` and `triggers.sql` in
`tests/sql/scripts`; `tests/clients/test_routines.py`; and the programs of `tests/simulation/sql/plpgsql_programs.cc`.
