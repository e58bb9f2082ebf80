# A kept catalog resolved a name to an outdated sequence

## Found by

An independent model tester, script `query_after_write_uses_sequence_of_swapped_table.py`. Another noted that `has_table_privilege` missed a `REVOKE`.

## Symptom

After a write under `READ COMMITTED`, `nextval` used the sequence of a swapped table, or one that `search_path` no longer reached. A value repeated.

## Cause

The comparison of the kept catalog looked only at qualified names of sequences. Of the functions that read the catalog, only `to_regclass` and `to_regtype`
recorded that read.

## Fix

Every catalog function records the read, where it is registered. The comparison also resolves each sequence's name by `search_path`.

## Cost

After a write, a call of such a function gets `40001` if any schema change has committed since.

## Test

That script, in `tests/regressions`, and `privilege_function_misses_revoke_after_write.py`.
