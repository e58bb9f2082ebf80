# A new view replaced a composite column by its fields

## Found by

Independent model testers, script `view_flattens_composite_column.py`.

## Symptom

In a view, a column alias after a composite column of `RETURNS TABLE` named another value than in the same query outside a view.

## Cause

A view is stored as text, and nothing said which release had written it. So [the fix for queries was undone inside views](upgrade-changed-views-on-table-functions.md).

## Fix

A view has a syntax version, which is 1 for those of earlier releases. The binder asks `uses_first_syntax_version` only for a form whose meaning differs, and the trace records that it has asked.
Only such a view gets the option `syntax_version` in a logical backup, and only one of version 1 gets it in a dump. `quorate restore` adds version 1 to a view that names none.

Five forms use it: that column, a literal beside an array of a domain, an explicit `ROW` in a grouping set, a wildcard in `VALUES`, and column aliases in a whole row.

## Cost

A file that `pg_dump` wrote from 0.4.0 names no version, so such a view gets the meaning of PostgreSQL when it is loaded.

## Test

`tests/sql/scripts/record_syntax.sql`, `ReleasedDefinitionTest`, `tests/regressions/view_keeps_syntax_version.py`, and the script in `tests/regressions`.
