# A loser committed with a `clock_timestamp()` from before the winner's

## Found by

An independent model tester, report `promise-record`.

## Symptom

With replay, a charge that lost a `FOR UPDATE` to a billing run was dated before that run, and never billed.

## Cause

Its reads were unchanged, so it was placed without a re-execution. Only a `CACHE 1` sequence had declared that
the order of the commits matters.

## Fix

`clock_timestamp()` declares that too.

## Cost

Such a transaction is re-executed after each page conflict. Not measured.

## Test

`ClockOrderTest.ReplayedLoserReadsTheClockAgain`
