# WRONG-25: A child escapes the cascade of a parent that was deleted and inserted again

## Found by

An independent model tester, report `histories`.

## Symptom

An open insert of a child committed under the new parent.

## Cause

The key was present both at the snapshot and at the placement.

## Fix

Removing a referenced key changes its marker, as in
[WRONG-2](wrong-02-parent-lock-ignores-open-child.md).

## Cost

One more write per removed parent key. Two deletions from one parent table that are too large to buffer
can conflict on markers. Unmeasured.

## Test

`ReferencedKeysTest.OpenChildLosesToTheReplacementOfItsParent`.
