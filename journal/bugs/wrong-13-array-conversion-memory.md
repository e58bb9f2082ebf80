# WRONG-13: Converting an array exhausts a writer's memory

## Found by

An independent model tester, report `queries`.

## Symptom

A cast to `char(10000000)[]`, `to_json` or `::text` allocated gigabytes before the size check.

## Cause

The loops over the elements checked nothing. Sending such an array to a client or to `COPY`, and
`ARRAY(SELECT ...)`, had no check at all.

## Fix

Each of those loops checks its size after every element. The text of a row that is sent has a limit
too.

## Cost

`ARRAY(SELECT ...)` now has the documented limits of other arrays.

## Test

`LargeStatementTest.ArrayConversionsStopAtTheirLimit` and
`CopyTransferTest.AnArrayWithOversizedTextFailsItsStatement`.
