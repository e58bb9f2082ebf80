# OTHER-14: With savepoints, new pages count against the redo limit

## Found by

An independent model tester, report `storage`.

## Symptom

A load of 120 MB with `SAVEPOINT` and `RELEASE` around each batch failed at `COMMIT` with `54000`.

## Cause

Only pages that were allocated since the last `SAVEPOINT` could be spilled, even after its release.

## Fix

The pages of a released savepoint belong to the enclosing one. They are spilled at the first operation after a
new savepoint, as if before it, so that its rollback keeps their commit marker. `disable_spilling` now also
covers filled leaves.

`COMMIT` releases the remaining savepoints, and then spills their pages. Spilling them earlier would need a
rollback of committed pages, and of their commit markers.

## Cost

Until `COMMIT`, the pages of unreleased savepoints stay in memory, and count towards the 262,144 pages.

## Test

`SavepointSpillTest` and `tests/regressions/unreleased_savepoints_prevent_spilling.py`.
