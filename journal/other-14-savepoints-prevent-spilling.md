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

Pages between savepoints that are never released still stay in memory and count.

## Cost

None.

## Test

`PrivateStateTest.PagesOfReleasedSavepointsAreSpilled`

`tests/known_issues/unreleased_savepoints_prevent_spilling.py` shows what remains.
