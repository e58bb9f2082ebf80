# A binary `COPY` stored wrong values beside `ALTER COLUMN TYPE`

## Found by

An independent model tester, report `pooled-clients`.

## Symptom

asyncpg sent the `bigint` 1500 in a transaction block, and the table held the `double precision` 7.41e-321.

## Cause

The driver learns the types by a Parse, which locks the table in PostgreSQL but takes no snapshot here.

## Fix

A block keeps [the catalogs](binary-copy-misses-column-change.md) that it has seen. A binary `COPY` gets `40001` if another transaction has changed
its column types since.

## Cost

A `READ COMMITTED` block that learns the types after such a change gets a needless `40001`.

## Test

`tests/regressions/binary_copy_misreads_changed_type.py`.
