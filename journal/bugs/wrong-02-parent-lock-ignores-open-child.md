# WRONG-2: `FOR UPDATE` on a parent ignores an open insert of a child

## Found by

An independent model tester, report `applications`.

## Symptom

A billing run that had locked the account missed a charge with a lower id, which committed later.

## Cause

The placement of the child compared only the presence of the parent key, and a lock leaves no trace in a
row.

## Fix

`FOR UPDATE` of a referenced row also changes a marker for each referenced key (`txn/locks/key_markers.h`). A
placement compares that marker if the leaf of the key has changed. Failing on any change of the leaf
would need no marker, but every update of a balance would then abort the open inserts under that
account.

## Cost

One more written page per locked key. Keys share 16,384 markers per index, so a child can lose to the
lock of another parent if its own leaf has changed too. They take up to about 1 MB per index.
Unmeasured.

## Test

`ReferencedKeysTest.OpenChildLosesToForUpdateOfItsParent`, and
`OpenChildCommitsWherePostgresWouldBlockNobody` for what must still commit.
