# OTHER-11: `ROLLBACK TO` resumed the failed statement

## Found by

An independent model tester, report `transactions`.

## Symptom

In the extended protocol, the session acquired the remaining advisory locks of a statement that had
failed.

## Cause

`has_new_lock` was still set after the Parse of `ROLLBACK TO`, and replacing the snapshot buffered
the failed portal.

## Fix

A failed transaction postpones the new snapshot until `ROLLBACK TO` has closed the portal. The flag
stays set, because a session lock survives the rollback.

## Cost

None.

## Test

`SavepointLockTest.DoesNotResumeTheFailedStatement`
