# `ADD CONSTRAINT` got `42704`, "tree has been dropped"

## Found by

The simulator, with `--mixed --seed 1900`.

## Symptom

A migration whose writer had lost its epoch got that error instead of `40001`.

## Cause

Another writer had erased the abandoned proposal, with its outcome and trees. The next step took the missing outcome
for an undecided one, and searched a freed tree.

## Fix

Every step checks that the proposal is still stored.

## Cost

None.

## Test

`SchemaProposalTest.MigrationWhoseAbandonedProposalWasErasedGetsAConflict`. Separately, `DroppedTreeChecker` checks in every
SQL seed that no commit uses a tree whose drop was chosen before its votes. `DroppedTreeCheckerTest` shows that it can
fail. With the guard removed, five minutes of seeds did not reach that race, so `DroppedTreeTest` remains the evidence.
