# Pending foreign key events exhaust memory

## Found by

An independent model tester, script `foreign_key_events_exhaust_memory`.

## Symptom

Deleting 1,000,000 rows that 8 tables reference took 2 GB, and stalled the event loop.

## Cause

The events and the deferred checks were in vectors outside every memory account, and were moved without
yielding.

## Fix

Both are in a `RowStore`, which spills beyond `work_mem`, and every loop over them yields.

## Cost

One copy of each event. Unmeasured.

## Test

`SpillingTest.PendingReferentialActionsSpill`, `SpillingTest.DeferredChecksSpill`.
