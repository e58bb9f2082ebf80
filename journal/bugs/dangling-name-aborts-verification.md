# A dangling `nextval` aborted `cluster verify --tables`

## Found by

A lead of an independent model tester.

## Symptom

The command ended with `42P01`, and checked no further table.

## Cause

Release 0.1.0 let a relation be dropped although a stored expression named it.

## Fix

An index, `CHECK` or default that names no relation is reported as a problem of its table.

## Cost

None.

## Test

`TableVerificationTest.ReportsExpressionsThatNameNoRelation`.
