# PostgreSQL rejects the dump of some views of 0.4.0 (partly open)

## Found by

An independent model tester, with `dump_of_old_view_has_unknown_option.py`.

## Symptom

`pg_restore` fails with `unrecognized parameter "syntax_version"`, also for a view whose rows are the same without it.

## Cause

A dump names the version for each form whose value can depend on it. Omitting it in more cases [changed
rows](dump-changes-overload-of-old-view.md).

## Fix

A whole row that is cast to a string no longer needs the option, because its text has no field names.

A view whose rows can differ, such as one with `to_json` of an aliased row, keeps it. Without it, PostgreSQL would return other rows.
The migration guide says how to find those views, and to create them again.

## Cost

None.

## Test

`tests/regressions/dump_of_old_view_has_needless_option.py`. `tests/known_issues/dump_of_old_view_has_unknown_option.py` is expected to fail.
