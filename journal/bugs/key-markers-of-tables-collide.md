# A child lost to the lock of an equal key in an unrelated table

## Found by

An independent model tester, from reading the code.

## Symptom

For one pair of referenced indexes in 256, `FOR UPDATE` of a key in one failed the open children of the equal
key in the other with `40001`, if their parent's leaf had changed too.

It could not give a wrong result. Every change stores a value that was never used before, so a shared marker
never returns to an earlier value.

## Cause

The index chose only the group of marker trees. The marker's key depended on the referenced key alone.

## Fix

The marker's key starts with the index's tree. The markers of a dropped tree are erased when it is freed.

## Cost

Up to 10 more bytes per marker, and 16 page reads per dropped tree. A crash between the two background
transactions leaves the markers of one tree.

## Test

`StampConflictTest`
