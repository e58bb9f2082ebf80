# A retry outside a block lost to the commit before its turn

## Found by

`InterferenceScenario.LongInteractiveBatchCommitsAtItsSecondExecution`, after another change had shifted its timing.

## Symptom

The retry lost on a page that it had reserved.

## Cause

A turn starts once the writer's previous attempt on the page is submitted. Only the snapshot of a transaction
block included that attempt.

## Fix

The snapshot of every retry that may write includes its writer's commits in progress.

## Cost

A read of such a page waits for that commit.

## Test

`InterferenceScenario.LongInteractiveBatchCommitsAtItsSecondExecution`
