# A constraint after a write was checked against old rows

## Found by

A developer, as a variant of [the volatile query](volatile-query-counts-as-write.md) with a real write.

## Symptom

Under `READ COMMITTED`, `ADD CHECK`, `SET NOT NULL`, a foreign key, a unique index and `ATTACH PARTITION` failed over a row that an acknowledged commit had corrected.
They also succeeded over a row that such a commit had made invalid, until the `COMMIT`. No invalid row was stored.

## Cause

After a write, only queries moved the snapshot. The scan of a constraint is untracked, because the commit repeats it, so nothing confirmed its result.

## Fix

These statements move the snapshot too. Where it is kept, the rows on which an error depends are read again, and so confirmed: a corrected one gives `40001`.

**A false success remains** where the snapshot is kept (`second_schema_change_misses_violation.py`). Confirming the whole scan would fail every attempt of a migration on a busy table,
so that was not built. A conflict during the move also keeps the snapshot: a first version reported it, and no late retry got its freeze. The error of an index expression is not confirmed there either.

## Cost

After a write, such a statement waits for its round trip before the scan.

## Test

`constraint_after_write_scans_old_rows.py` in `tests/regressions`, and `backfill_before_alter_freezes_retry.py` for that first version.
