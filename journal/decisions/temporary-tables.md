# Temporary tables

Status: not built. `CREATE TEMP` and `pg_temp` fail with `0A000`.

## Options

| Option | Verdict |
|---|---|
| Ordinary tables in a hidden schema | Rejected. Each `CREATE` is a schema change, so it waits for all writers, and two transaction blocks that create one conflict on the catalog header |
| A second `Transaction` that each caller selects by table | Rejected. There are about 60 callers, and one that is missed writes to shared storage |
| A `Transaction` wrapper that keeps flagged trees in the session's memory | Preferred. Only sessions with temporary objects get it |

## What the wrapper needs

- **Trees:** ordered maps with one undo list, as an entry of `UndoLog`. An execution starts by undoing all. Trees that no committed
  object names are freed at the end of a transaction. The calls that pass `context.transaction` to the runner must unwrap it.
- **Catalog:** ids from a reserved range, which `CatalogEditor` does not store. `attach_transaction` adds the objects to the committed
  catalog, and `prepare_commit` removes them for its checks. `UsedTrees`, publications and sharding must ignore them.
- **Names:** `pg_temp` comes first in the search path for relations, but last inside `SECURITY DEFINER`. Other roles than superusers need
  these statements, so a temporary routine must not be `SECURITY DEFINER`.
- **Sequences:** counters in the session, restored for a re-execution.
- **Dependencies:** no shared object may name a temporary one. Another session can drop a type or function that a temporary table uses.
