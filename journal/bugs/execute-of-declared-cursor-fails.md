# An Execute of an unfetched cursor got `42P03`

## Found by

An independent model tester, report `daily-use`.

## Symptom

It happened if the cursor had side effects. No release has this bug.

## Cause

Such a cursor [starts at its first fetch](unexecuted-portal-runs.md), and an Execute ran its `DECLARE` again.

## Fix

An Execute starts its query, as `FETCH` does.

## Cost

None.

## Test

`UnfetchedPortalTest.ExecuteStartsADeclaredCursor`
