# PostgreSQL rejects the dump of some views of 0.4.0 (open)

## Found by

An independent model tester, with `dump_of_old_view_has_unknown_option.py`.

## Symptom

`pg_restore` fails with `unrecognized parameter "syntax_version"`, also for a view whose rows are the same without it.

## Cause

A dump names the version for each form whose value can depend on it. Omitting it in more cases [changed
rows](dump-changes-overload-of-old-view.md).

## Fix

None. The migration guide says how to find those views, and to create them again.

## Cost

None.

## Test

`tests/known_issues/dump_of_old_view_has_unknown_option.py` is expected to fail.
