# An open cursor failed a waiting session's deferred check

## Found by

An independent model tester, script `open_cursor_fails_deferred_key_check.py`.

## Symptom

With waiting, `COMMIT` got `40001` after another session had replaced the parent of a deferred key. That was a regression of [the late
lock](deferred-foreign-key-locks-parent-early.md).

## Cause

An unfinished query keeps the snapshot, so the check could not be repeated after its wait.

## Fix

The commit closes the portals before the check.
Buffering them for `SET CONSTRAINTS` failed later fetches (`set_constraints_fails_next_fetch.py`), so that command buffers only those without a routine or a volatile function.
An independent model tester's `open_cursor_fails_set_constraints.py` shows that case. Beside another cursor, it can still get the `40001`.

## Cost

None.

## Test

That script, in `tests/regressions`.
