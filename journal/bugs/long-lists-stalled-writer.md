# Long programs, lists and settings of any role stalled a writer or failed its backups

## Found by

An independent model tester, scripts `large_program_blocks_background_pool.py`, `long_lists_stall_sql_thread.py`, `role_setting_fails_logical_backup.py`.

## Symptom

200,000 declarations occupied a background thread for minutes. Long lists of `SET` clauses, column definitions or `WHEN` clauses stalled the SQL thread.
A stored setting of 140 MB failed every logical backup.

## Cause

The library searches scopes linearly, and counts lines from the start of the text after each compound statement. The lists took quadratic time without a yield.
Stored settings had no size limit.

## Fix

Parsing counts the entries that it searches, and fails beyond 200,000,000. A limit on declarations alone would miss aliases and many uses of few variables, and one on time would make
the validity of a function depend on the load. Line numbers come from a binary search, and a handler has at most 10,000 conditions, which the grammar appends in quadratic time.
A new overload lists the dependencies of the catalog once, instead of once for each other overload.
A definition has at most 256 `SET` clauses, a column definition list 1,664 entries, and a stored setting 64 KiB. `MERGE` has at most 100 `WHEN` clauses.
Yields in its binder and operator were tried first, but the write queue of each clause also visits all others: 60,000 clauses still stalled the thread for 65 s.

## Cost

The new limits. A dump with a larger stored setting does not restore that setting.

## Test

`RoutineLimitsTest.ListsAreLimited`, `RoleCommandsTest.StoredSettingHasASizeLimit`, and the scripts in `tests/regressions`.
