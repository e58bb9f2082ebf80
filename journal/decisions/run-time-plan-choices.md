# Choosing indexes and join methods at run time

## Problem

88 report and application queries were timed against PostgreSQL 15 on five tables of up to 600,000 rows.
The worst were plans, not operators. Without statistics, `status = 'paid'` (86,000 rows) looked as
selective as `user_id = 7`, and a join on a prefix of a primary key looked like 10,000 rows per search.

## Options

| Design | Outcome |
|---|---|
| Stored statistics, and planning again when they change | Not built. It needs a background job and invalidation on every writer, and one plan still serves both a rare and a common value |
| Sample the trees while planning | Not built. A plan made for an empty table would stay cached |
| Keep the alternatives in the plan, and measure their ranges in each execution | Chosen. No state, and the values are known |

## Design

**Estimates read internal pages only.** A leaf at the end of a range is often undecided, and reading it
would make the transaction depend on another. The price is a resolution of one leaf, so the first
alternative that spans at most two leaves is taken at once. A path is an alternative only if it has a condition
or an order that each earlier one lacks. No statement of TPC-C that was checked has one.

**An ordered scan under a limit gets a trial.** With evenly spread matches, it reads
limit * rows / matches. But the open tasks of a table are its newest, so an ascending scan would read
nearly all of it. The trial stops at half the cost of the best other path.

**A join starts from another table only if its range is smaller both in rows and as a share of its
table.** One row of a small table can join most of a large one.

**An index join becomes a hash join once its searches have cost as much as hashing.** That bounds the
loss to about a factor of two. A condition that can fail is never moved to rows that it did not see before.

## Result

Best of five, in ms, on an 8-core virtual machine where repeated runs differ by up to a factor of two.
PostgreSQL may use two parallel workers. Each row is the gain of its own rule.

| Query | Before | After | PostgreSQL |
|---|--:|--:|--:|
| `status = 'paid' AND created_at > x` | 39 | 0.3 | 0.4 |
| `status = 'paid' AND user_id IN (a, b, c)` | 48 | 0.1 | 0.3 |
| `status = 'paid' ORDER BY created_at DESC LIMIT 20` | 58 | 0.2 | 0.3 |
| Three tables, with a status and a date range | 54 | 10 | 40 |
| Five tables, one joined on a key prefix | 246 | 95 | 46 |
| 5,000 products with their 600,000 lines, by a secondary index | 787 | 263 | 146 |

## Testing

The tables of the random query test are too small to take a second alternative. A temporary build with
random estimates and an early switch to hashing ran 12 seed ranges. Two statements differed from PostgreSQL 15,
both with `GROUP BY CUBE`: one with `DISTINCT` over a key that `WHERE` fixes, where PostgreSQL loses the
total row, and one with two keys that are the same column of a subquery. In a reduced form of the
second, PostgreSQL's own answer changes when the subquery gets `OFFSET 0`.

## Not done

A scan never changes from an index to the whole table, so a sum over 43% of the rows is at 0.6 of
PostgreSQL. A join does not start from a small table that only an unindexed condition narrows.
