# Temporary tables

Status: built, as a `Transaction` wrapper. `src/sql/context/temporary_objects.h` is the entry point.

Reports, migrations and Sequelize's `findOrCreate` create objects in `pg_temp`, often one for each call. So a creation must cost
no more than a query, and must not disturb other sessions.

## Options

| Option | Verdict |
|---|---|
| Ordinary tables in a hidden schema | Rejected. Each `CREATE` is a schema change, so it waits for all writers, and two transaction blocks that create one conflict on the catalog header. A dead writer would leave tables behind |
| A second `Transaction` that each caller selects by table | Rejected. There are about 60 callers, and one that is missed writes to shared storage |
| A wrapper around every transaction | Rejected. It adds a virtual call to each tree operation of the main job |
| A wrapper that the first temporary id installs, and the last drop removes | Chosen. Other sessions test one null pointer |

## Decisions within it

- **Catalog:** ids from a reserved range, which `CatalogEditor` does not store. A catalog with such objects points to its *shared part*, which a
  temporary change leaves identical. The commit protocol compares shared parts, so it needed no new rule.
- **Undo:** an entry of `UndoLog`, not savepoints of the wrapper. A savepoint can be older than the wrapper, and a re-execution needs the same entry.
- **Rows stay in memory.** Spilling needs a file format for ordered trees with undo. The limit is 1 GiB, within the writer's memory pool.
- **Dependencies:** a session cannot see another's objects, so it cannot refuse a drop for them. The owner's queries then fail with `55000`
  until `DISCARD ALL`. Keeping the object usable would leave a column whose type does not exist. The first version removed it, which lost its rows
  silently and resolved its name to a permanent table. Failing only the statements that name it needs a new kind of catalog entry.
- **Cursors:** temporary trees have no snapshots, so a cursor that could read one is not deferred.
- **Privileges:** a view and a `SECURITY DEFINER` routine act as the superuser here, so other roles cannot create temporary ones.

The first design put `pg_temp` last inside every `SECURITY DEFINER` routine. A routine that creates a scratch table with the name of a
permanent one would then have written the permanent one. Now the order changes only if another role has created an object.
