# An IN list in a FROM function had another type than in PostgreSQL

## Found by

An independent model tester, report `session-schema-fixes`.

## Symptom

`SELECT (SELECT x FROM unnest(ARRAY[day IN (moment, '2026-01-01 12:00')]) x) FROM charges` returned true. PostgreSQL 15
returns false.

## Cause

The type of an `IN` list depends on which of its columns belong to an enclosing query. The arguments of the first `FROM`
item were bound in the enclosing query's own scope, so its columns counted as local. The opposite held on the right side
of a nested join, where earlier items of the same clause counted as an enclosing query.

## Fix

A function's arguments have a scope of their own, and `Scope::shares_parent_level` joins the scopes of one `FROM` clause
into one query level. An aggregate in those arguments that reads no outer column now gets `42803`, as in PostgreSQL.

At first, an outer aggregate with a subquery got `0A000` there. A tester showed that, report `deferred-check-fixes`. The
check now passes over the empty scope.

## Cost

None.

## Test

`tests/sql/scripts/list_types.sql`
