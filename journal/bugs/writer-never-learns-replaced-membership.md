# A writer that missed the replacement of all storage nodes never recovered

## Found by

An independent model tester, report `operator-tools`.

## Symptom

After a pause, it waited for a storage quorum although it was connected to all six new nodes.

## Cause

Only the side with the newer membership answered a mismatch, and the writer sent only to the nodes that it knew.

## Fix

The older side answers too, which makes the newer one send its membership.

## Cost

One small message per peer at a membership change.

## Test

`MembershipTest.WriterLearnsAMembershipWithNoneOfItsStorageNodes`.
