# A query with a volatile routine counted as a write

## Found by

`ReadCommittedScheduleTest`, in seeds 17, 18, 24, 39, 42, 57, 62 and 68, once its checker lost an exemption.

## Symptom

Under `READ COMMITTED`, a block ran `SELECT id, read_counter() FROM report`, whose function only reads. Its `ADD CHECK` then succeeded over a committed violation,
and its next query passed a `TRUNCATE` of `report`. Only a `COMMIT` would have failed. A replaced function gave it a needless `40001`.

## Cause

Such a query counts as a write, so that the statements of its routine cannot replace the snapshot under its scan. Nothing ended that state.

## Fix

`resume_snapshot_renewal` ends it between the client's statements, if no routine has written or locked, and no cursor or portal is open.
A query that has made the transaction large still counts as a write, and so does any until the end of the `DO` or routine that contains it.

## Cost

The later statements no longer share a round trip, like those of any other reader.

## Test

`check_after_volatile_query_misses_commit.py` and `volatile_query_is_no_write.py` in `tests/regressions`. CI runs those seeds, and the checker has no such exemption.
