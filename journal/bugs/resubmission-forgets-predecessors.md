# A resubmitted write set committed before the attempt that it built on

## Found by

Protocol seed 300002093, one of 4,000.

## Symptom

A log entry had version 3 of a page as its base, while version 2 was the newest. The writer ended at an assertion. Had
the other attempt been aborted and the page been written by a third one, the redo would have applied to the wrong contents.

## Cause

A schema change had read the pages of an undecided attempt of its writer, and lost a vote. `Runner::commit_pages` submitted
a copy of its write set, but the abort had cleared the list of predecessors. So the copy neither waited for that attempt nor
was aborted with it (W3). Commit `9e4685c` has the same loop for large interactive transactions; that path was not tried.

## Fix

The copy gets the original predecessors. `validate_write_set` asserts that every voting attempt on which a page builds is one.

## Cost

None.

## Test

`ResubmissionTest.SchemaChangeStillFollowsItsPredecessor`
