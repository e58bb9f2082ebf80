# OTHER-10: The constraints of a killed migration keep rejecting writes

## Found by

An independent model tester, report `large-transactions`.

## Symptom

Until the next schema change, valid writes got the error of an uncommitted `CHECK`, or `40001` from its
foreign key.

## Cause

Only its own session or a later schema change removed a proposal, and only errors of classes 21 to 23
counted as its violation.

## Fix

A proposal's id includes its writer's epoch. Once that has ended, the next writing transaction removes
it. An unsupported or oversized input of a proposed expression vetoes the proposal too.

## Cost

That transaction waits for every writer once.

## Test

`IncompleteChangeTest.NextWriteRemovesTheProposalOfAnEndedEpoch`,
`IncompleteChangeTest.ErrorOfAProposedCheckFailsOnlyTheMigration`.
