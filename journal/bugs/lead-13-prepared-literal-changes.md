# LEAD-13: a prepared `'today'` changed after any schema change

## Found by

An independent model tester, report `recorded`.

## Symptom

A literal that depends on the time or on `DateStyle` got another value after a change of an
unrelated table.

## Cause

Only a shareable plan was kept if its dependencies were unchanged.

## Fix

A prepared statement keeps its own plan in the same way (`try_reuse_plan`).

## Cost

None.

## Test

`SnapshotChoiceTest.PreparedLiteralSurvivesAnUnrelatedSchemaChange`
