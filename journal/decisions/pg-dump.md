# pg_dump and pg_restore

A dump of PostgreSQL failed on `set_config('search_path', '', false)` and `OWNER TO`. `pg_dump` of Quorate
failed on its first query. Replaying the statements that PostgreSQL logged for one dump showed almost
every failure at once, so one build fixed them.

| Problem | Options | Choice |
|---|---|---|
| An empty `search_path` | Ignore it; hide unqualified names | Hide relations. Otherwise `DROP TABLE IF EXISTS t` would drop what PostgreSQL skips. Such a session bypasses the plan cache. Casts and `regclass` literals still resolve, because stored expressions have no qualifiers and use the same binder |
| The script runs with an empty path, but definitions are stored as written | A deparser; qualifiers inserted into the text | Insertion, at the positions that the binder traces. A column list, or a column that is newer than a view, wraps the query |
| `OWNER TO` | Store owners; ignore; accept superusers only | The last. An owner has privileges, so ignoring another role would change results |
| The order of the script | Dependencies between relations only; PostgreSQL's, through `pg_rewrite` and `pg_attrdef` | PostgreSQL's. `pg_dump` breaks a cycle only by separating a rule or a default |

`pg_dump` also needs a `pg_attribute` row for each dropped column, the owner in each access list, and the
comment and privileges of the schema `public`, which it otherwise removes in the target.

The guide's third step took 1.5 s for 300,400 orders, in one run on a busy machine. Nothing larger was tried.
