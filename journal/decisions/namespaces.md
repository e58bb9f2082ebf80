# Schemas, sizes and statement statistics

## Schemas

A dump with `CREATE SCHEMA` could not be restored. Two things made namespaces hard to add: the
catalog's structs are a released format, and it stores views, defaults and constraints as SQL text,
whose meaning would now depend on each session's `search_path`.

| Where an object's schema is stored | Outcome |
|---|---|
| A field in each struct | Needs a new format version and a migration |
| A prefix of its name | Released names can contain any character, and every message would have to strip it |
| An `ObjectOption`, absent for `public` | Chosen. No stored struct changes. `Catalog::apply_changes` must enter options before their objects |

| How stored SQL keeps its meaning | Outcome |
|---|---|
| Store the creator's path | A later table of the same name, earlier in that path, would silently change a view |
| Bind it with the path `public`, and qualify other names when it is stored | Chosen. Released SQL is already in this form |

The price is that a name in stored SQL includes its schema, so `ALTER SCHEMA ... RENAME` and
`SET SCHEMA` would have to rewrite it. Both fail with `0A000`.

The parser used to drop the schema of `a.t.x`, because names in one `FROM` clause were distinct without
it. With two schemas, `b.t.id = a.t.id` in a correlated subquery would have compared a column with itself.

Sessions share plans, so a plan records the resolved path, which also depends on the role through
`$user` and `USAGE`. A statement keeps a plan for up to 64 paths. With the default path and no other
schema, the check is two flags and one comparison.

## Sizes

A stored row count would be a page that every writer of the table writes. `estimate_tree_size` reads at
most 128 pages of each level instead. `reltuples` and `relpages` are expressions in the plan, not
generated values, because nearly every reflection query scans `pg_class` and few read them.

## pg_stat_statements

The slow statement log already reads the clock around each statement, so the view uses those times and
that unit: a simple query with several statements is one entry. Each thread has its own table, and a
parsed statement keeps a pointer to its entry, so an execution neither hashes a text nor shares a cache
line with another thread.
In a profile of prepared point selects, the two functions that count a statement took 0.13% of a writer.
