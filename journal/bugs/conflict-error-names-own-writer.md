# A conflict error named the loser's own writer

## Found by

A CI run of `ConflictTest.OneWriterOfARowCommitsAndTheOtherSucceedsOnRetry` under ASan.

## Symptom

The `40001` message named `writer-2`, where `writer-1` had won. The outcome of both transactions was right.

## Cause

A writer that has not yet heard of the winner's commit speculates on its version. The speculation is stored among the
writer's own undecided attempts, so the conflict was attributed to that writer.

## Fix

`AbortReason` carries the speculation's author, and only the message uses it. The retry policy still treats the
conflict as local.

## Cost

None.

## Test

`SpeculationScenario.ConflictErrorNamesTheAuthor`
