# Nested statements and PL/pgSQL

## Problem

Functions and triggers run statements inside another statement. The session had one statement's state, chose one-shot
execution from syntax, restarted an execution with a catchable `40001`, and had three separate lists of state to restore.

## What exists

| Part | Decision | Rejected |
|---|---|---|
| `UndoLog` | One entry type for each kind of state, with its rollback, its reset for an execution and its reset for a batch | A list of closures, which would allocate in every one-shot transaction |
| `kRestartRequested` | A code outside the range of SQLSTATEs, used only while the runner can repeat the body | An unused SQLSTATE, which `RAISE` could forge |
| `ParsedStatement::resolve_effect` | A query is one-shot if its plan locks or changes rows, or calls a function with `is_modifying`. The result is cached by catalog and search path | Making every writing plan one-shot. A bulk `SELECT nextval` would stop streaming |
| `StatementFrame`, `NestedExecutor` | Each statement has its own event queue. `TableAccess` refuses what would need command ids | |
| Parser | libpg_query's raw tree, from `plpgsql_compile_inline` | Its JSON output, which omits the block of each variable and the scope of each expression |
| Variables | The binder resolves names to parameters, so it can report ambiguity with a column | Replacing names in the text |
| Replay | The statements of `DO` are recorded one by one. Equal results imply an equal control flow | Running the program again, which could change notices that were already sent |

The library has no catalog. It takes only the spelling `RECORD` for a record, and no variable for a cursor. So it rejects
`r.field := value` for other records, and every cursor statement.

## Design of the next steps

None of this is built.

1. **Command ids.** Each cursor must hide the writes after its statement's start, on private pages too, and deferred writes must
   be flushed before a volatile call. `TableAccess` can then go, except that a nested statement may renew its snapshot only if
   the enclosing scans keep theirs. Until then `SELECT f(1)` could write, but not `SELECT f(id) FROM t` or a suspended portal.
2. **Functions.** Store the source, signature, volatility, owner and settings as a catalog object, with dependencies on types. The binder emits a
   call by id, and records the lookup so that plans are invalidated. `VOLATILE` implies `is_writing` and `is_modifying`. Cache `Program` and
   `SqlRunner`'s bound statements per thread and definition; they now last for one run. Arguments need a parser entry that declares them, since
   `plpgsql_compile_inline` has none: an enclosing `DECLARE` block labelled with the function's name would do. `have_same_dependencies` must compare
   the functions and the relations of nested statements, because a replay runs a query's nested statements again.
3. **Defaults and checks in a schema change** evaluate with a catalog that `SessionContext` does not own, which `NestedExecutor` refuses. Pass its owner.
4. **`SECURITY DEFINER`** puts the role in the frame. Plans are shared between roles, and privileges are checked at each start.
5. **`AFTER` triggers** become a kind of `ForeignKeyEvent` with the old and new row, drained in the same loop. Deferred ones join `DeferredChecks`.
   `BEFORE` triggers are called by the modify operator, and need command ids and field assignment. Declaring `NEW` as `RECORD` gives the latter.
   Creating a trigger must mark its table's tree as changed, or a writer with the old catalog commits without it.
6. **A procedure's `COMMIT`** ends the unit of re-execution. The interpreter would need a checkpoint of its variables and position; until then, such a call must be interactive.

## Test

`UndoLogTest`, `RestartErrorTest`, `NestedStatementTest`, `DoBlockTest`, `tests/sql/scripts/do_blocks.sql`, and the simulator's
program `transfer_in_do_block`.
