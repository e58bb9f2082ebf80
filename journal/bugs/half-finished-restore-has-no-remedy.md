# A restore that failed in its last step left contradictory messages

## Found by

An independent model tester.

## Symptom

`restore` said that the directory holds a cluster, and `cluster start` said to repeat the restore.

## Cause

Only some nodes had removed their marker. One command required all markers, and the other none.

## Fix

Both use one check, which names that state and says to restore into a new directory.

## Cost

None.

## Test

`RepositoryTest.FollowsMembershipChangesAndGivesTheRestoredVolumeItsOwn`
