# A late quorate.read_consistency = strong is ignored

## Found by

An independent model tester, script `late_strong_setting_is_ignored.py`.

## Symptom

After a function's `SET` clause or `set_config` had chosen `strong`, a query missed an acknowledged commit.

## Cause

The setting is read only when the snapshot is taken.

## Fix

`record_plan` fails with `25001` if the setting is `strong` and the snapshot can lag. The check is at the read, because there are many ways to change
the setting, and a change for later transactions must remain possible.

## Cost

A function with that `SET` clause fails in a single query of a session that is not strong.

## Test

`tests/regressions/late_strong_setting_is_ignored.py`
