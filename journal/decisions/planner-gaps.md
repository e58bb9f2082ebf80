# Queries that scanned a whole table

## Problem

56 ordinary application queries were timed on tables of 300,000 rows against PostgreSQL 15. Most took
well under a millisecond on both. These did not. Times are the best of three, in milliseconds, on a
loaded machine; each row is the gain of its own rule.

| Query | Before | After | PostgreSQL | Rule |
|---|--:|--:|--:|---|
| `done_at IS NULL` | 24 | 0.6 | 0.3 | NULL is a search key |
| `at > now() - '3 hours'`, a `timestamp` column | 47 | 0.2 | 0.4 | A bound in local time |
| `email = $1 OR owner = $2 OR id = $3` | 43 | 0.2 | 0.3 | A union of searches |
| `(tenant, id) > (3, 290000)`, with a limit | 11 | 0.2 | 0.2 | A bound on several columns |
| `'x' IS NULL OR email = 'x'` | 53 | 0.3 | 0.2 | One plan for each case |
| `customer_id = 5 AND id IN (SELECT ...)` | 187 | 0.2 | 0.6 | `IN` as a semijoin |
| `EXISTS` with a key in the subquery, 20,000 outer rows | 2.3 | 0.6 | 0.3 | The join starts from the subquery |
| Three tables, one with an unindexed equality | 94 | 2.3 | 2.2 | Such a filter leaves 0.5% of a table |
| `ORDER BY day DESC, email LIMIT 10` | 64 | 0.2 | 0.2 | The sort stops at the next `day` |
| `ORDER BY lower(email) LIMIT 10` | 64 | 0.1 | 0.3 | An expression index gives an order |
| `UNION ALL ... ORDER BY ... LIMIT 10` | 64 | 0.2 | 0.2 | Each branch gets the sort and limit |
| A condition on the partition key of a window | 179 | 0.2 | 0.4 | It passes the window |
| `row_number() OVER (ORDER BY id) ... LIMIT 10` | 69 | Not timed | 0.3 | The window reads only the rows that it needs |

A second set was timed in the same way, without PostgreSQL, before and after one commit.

| Query | Before | After | Rule |
|---|--:|--:|---|
| 30,000 rows, and 20,000 values as parameters: `= ANY`; `<> ALL`; `IN` | 2,053; 1,890; 1,537 | 16; 15; 19 | The list is sorted once per execution |
| A join to 2,000 parents `WHERE is_blocked` | 19 | 0.5 | A boolean column is an equality |
| 200 ranges joined by `OR` | 776 | 0.7 | Against a scan of the table, a union counts as five searches |
| `FULL JOIN ... WHERE b.id = 5` | 76 | 0.1 | It becomes a left join |
| `row_number() OVER (ORDER BY id) <= 10` | 29 | 0.1 | The bound is a limit |
| `id = coalesce($1, id)`; with NULL | 16; 18 | 0.1; 32 | It implies an optional filter |

## Decisions

**Local time bounds are inexact.** A cast from `timestamp` to `timestamptz` is not monotonic around a
change of the clocks. The search uses the lowest or highest offset within two days, and the original
condition stays as a filter. The differential test showed that PostgreSQL's own index scan misses
rows in the skipped hour that its sequential scan returns, so the test keeps it off its index.

**`IS NULL` counts as barely selective.** In a column such as `deleted_at` nearly every value is NULL,
and there are no statistics. It beats a scan of the table, and loses to an equality on another index.

**The 0.5% applies to join orders only.** In the choice of an index, it would make every ordered scan
under a `LIMIT` with an equality filter look slower than sorting the table.

## Still slow

`NOT IN (SELECT ...)` and `IS NOT DISTINCT FROM` read a whole table, as they do in PostgreSQL.

`flag OR EXISTS (...)` with an unindexed equality scans the subquery for each row. Hashing it as an `IN` was not built: that hash
table does not spill, so a query with one outer row and a large inner table would start to fail. It needs a join that marks rows.
