# A view in an old logical backup read a system table instead of the user's (partly open)

## Found by

An independent model tester, with `upgrade_hides_user_objects.py`.

## Symptom

The restore of a backup of 0.3.0 rejected a view on a user's `pg_user`, or the view read the system table.

## Cause

Such a backup has the bare name, and `pg_catalog` is searched first. Unlike [the catalog](upgrade-hides-table-from-view.md), it has no dependencies.

## Fix

If a restored view is invalid or has another number of columns, it is bound again with the hidden relations of `public`.

A view that is valid on both tables, such as `SELECT count(*) FROM pg_user`, still reads the system table. A backup does not record its
release, and one of 0.4.0 has the same statements for a view on the system table.

## Cost

None.

## Test

`tests/regressions/restored_view_misses_hidden_table.py`. `tests/known_issues/restored_view_reads_system_table.py` is expected to fail.
