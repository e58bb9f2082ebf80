# A volatile function's read after a row lock was not validated

## Found by

An independent model tester, script `function_read_after_row_lock_is_not_validated.py`.

## Symptom

A manifest was cancelled as empty, and a parcel on it committed too, although the check followed the manifest's lock.

## Cause

If a `STABLE` function or a `WHEN` condition calls a volatile function, its queries share the caller's snapshot. They also shared its statement, and the reads
of the first locking statement are not validated.

## Fix

After a write or lock, each such query counts as a further statement (`begin_embedded_query`). It cannot move the snapshot, so it is compared with a sync point.
A waiting session's query without row locks is exempt, because the new statement lost its protection, as a tester's `waiting_embedded_query_is_not_protected.py`
showed.

## Cost

A round trip for such queries, at most one in 20 ms, and `40001` if they have missed a commit.

## Test

That script, in `tests/regressions`.
