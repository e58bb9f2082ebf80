# Views, defaults and constraints stored as SQL

The catalog stores SQL text, and the binder resolves it again at each use. PostgreSQL stores a
resolved tree instead. Running the same migrations on both showed that the text can change meaning.

| After | The stored text | What happened |
|---|---|---|
| `DROP COLUMN b.id` | `EXISTS (SELECT FROM b WHERE id = 1)` | The drop succeeded, `id` became the outer table's, and the view lost rows |
| `SET TIME ZONE` | `CHECK (t >= '2024-01-01')`, and the same literal in a default or view | Each session read another instant, so the constraint accepted a row that violates it |
| Any later insert | `DEFAULT 'now'` | The current time, not that of the `CREATE TABLE` |
| `ALTER TYPE text` | `CHECK (a < '10')` | Accepted, and from then on a comparison of text |

The first design asked only whether a view still binds, plus a search of its tokens for `NATURAL` and
`DISTINCT *`. That cannot see a name that binds to something else.

Storing bound trees would fix all of these, but would make the plan structures and the function
registry part of the stored format. It was not built. Instead the binder can fill a `BindingTrace`:
the column behind every name, and the type and value of every string literal.

- Dropping a column or changing its type looks for it in the traces of the dependent views.
- A rename compares each view's trace before and after. It compares slots, not table columns, because
  a name can also be captured by a column of a subquery.
- At creation, literals are rewritten in a spelling that needs no session. In defaults, constraints
  and indexes they also get a cast.

The first version added that cast to `interval hour DEFAULT '1'` too, where it loses the field that
the literal is read with. The comparison with PostgreSQL found it.

A later comparison found more that a name or type had left implicit:

| Fault | Now |
|---|---|
| `GROUP BY id` needs the primary key | A drop binds the dependent views against a catalog without the key |
| A subquery's column names become JSON keys | The trace has the keys. A column alias list would have allowed the rename, but makes the earlier columns undroppable |
| An unknown `regclass` literal was resolved at run time, so that a default could name its own table | It fails at once, and `CREATE TABLE` binds defaults after storing the table |
| `varchar_column > '20'` lost its cast to `text` in a type change | The change first writes the column's implicit casts into the SQL. Casts within a family, such as `smallint` to `integer`, are left out: PostgreSQL has none there, and they would overflow after a change to `bigint` |

The cost that remains: a table or column that a view names cannot be renamed.
