# OTHER-30: Many `UNION ALL` branches get `53200` instead of spilling

## Found by

An independent model tester, report `queries`.

## Symptom

100 branches, or 80 columns, with `count(DISTINCT)` failed.

## Cause

Each step could keep an eighth of `work_mem`, and a finished branch kept its memory.

## Fix

A statement above `work_mem` closes each finished branch. Halfway to its limit, the share of each
step falls to 1/256.

## Cost

Such steps spill in smaller runs.

## Test

`SpillingTest.ManyStepsStayWithinTheLimitOfAStatement`.
