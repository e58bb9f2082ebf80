# The same `CREATE INDEX` after a writer's death left the incomplete index

## Found by

An independent model tester, script `repeated_create_index_leaves_incomplete_index.py`.

## Symptom

Without an index name, the repetition built a second index. If it failed with `23505`, it did not drop the first.

## Cause

The incomplete index was found only by name, and the repetition ran as a `REINDEX`, whose failure drops nothing but its copy.

## Fix

Without a name, an incomplete index with the same definition and a generated name counts too. An online repetition that finds a duplicate key drops the index. One that runs in a
single transaction, as in a block or for a small table, still rolls back to the incomplete index.

## Cost

Two equal statements without a name that overlap build one index, whereas PostgreSQL builds two.
If the first is cancelled, it drops that index. The second got `40001` (`cancelled_index_build_fails_its_repetition.py`), and now starts over, also after a `DROP INDEX`.

## Test

Both scripts, in `tests/regressions`.
