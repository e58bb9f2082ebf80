# Views as security barriers

## Problem

A view is the only way to show a role some rows of a table. The planner merged a query's conditions
with the view's, so `WHERE body::int = 1` printed a hidden row in its error message.

## Options

| Option | Why not |
|---|---|
| A barrier only with `security_barrier`, as in PostgreSQL | The default leaks |
| Evaluate the view's conditions first | A view can also hide rows by a join, `EXISTS` or `HAVING` |
| A barrier only if some role may read the view but not its tables | A `GRANT` would change plans and errors |
| Move no condition into a view | Each lookup by key would scan the table |
| **Every view with a filter or join is a barrier that leakproof conditions pass** | Chosen |

## Conditions that look leakproof and are not

The first rule was that a condition may pass if nothing that can fail reads a column of the view. But
constants are evaluated lazily here, so `body = 'guess' AND id <> 1 / 0` would fail exactly if a
hidden row has that body. Refusing every operand that can fail would have cost
`at > now() - interval '1 day'` its index. Such an operand now passes, and a guard above the barrier
evaluates it first, whatever the data.

## Cost

The tables of a view are no longer reordered with those outside it. The estimate of a join used only
its first table, so a view gets the best estimate of any of its inner-joined tables instead; a search
of the second table's key stays an index search. An index on an expression that can fail no longer
serves a condition from outside the view. `EXPLAIN ANALYZE` still shows how many rows each step
inside a view returns, as it does in PostgreSQL. No timing was measured.
