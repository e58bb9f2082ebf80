# A SET clause hid a SET of its body, and a cursor's function read an old setting

## Found by

An independent model tester, scripts `set_clause_hides_session_setting.py`, `cursor_function_reads_old_setting.py`.

## Symptom

After a function had selected a tenant's `search_path`, the transaction wrote to the previous tenant. A buffered row had
the time zone from before a `SET`.

## Cause

The end of a routine restored each setting of its `SET` clauses, also one that the body had set for the session. A
cursor assumed that a routine reads only `search_path`.

## Fix

A value that the body has set without `LOCAL` stays. A routine counts as reading the settings of types and names, and
those that a routine of the session has read by name. A first version counted every setting, so that a change of
`work_mem` failed a fetch.

## Cost

After a cursor has computed the value of a routine early, a change of such a setting fails its next fetch with `0A000`.

## Test

`StatementStartTest.SessionSettingOverridesSetClause` and `BufferedRowDependsOnSettingsThatItsRoutineReads`.
The scripts are in `tests/regressions`.
