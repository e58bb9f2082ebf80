# A new system table hid a user's table from its views

## Found by

An independent model tester, with `upgrade_hides_user_objects.py`.

## Symptom

After the upgrade from 0.3.0, a view on a user's `pg_user` read the system view.

## Cause

A view stores the names of `public` unqualified, and `pg_catalog` is searched first.

## Fix

If a view depends on such a relation and does not name it otherwise, the name is qualified when the view is bound,
dumped or backed up.

The script's second case stays: the row type of a table hides a type of that name later in `search_path`, as in
PostgreSQL. A logical backup of the earlier release has no dependencies, so its view [can still read](restored-view-misses-hidden-table.md) the system table. The
changelog lists both.

## Cost

None.

## Test

`ReleasedSystemViewTest.KeepsItsColumnsAndRelationsAlsoInANewBackup`
