# A retry lost on the page that it had reserved

## Found by

The maximum latency of TPC-C with 96 clients.

## Symptom

Single transactions got `40001` many times in a row, although each retry had its turn.

## Cause

A placement that had to wait for another page, such as an index leaf, gave up its turn and queued only for
that page.

## Fix

It queues exclusively for its reserved pages too, with its old priority.

## Cost

Those pages stay reserved during the wait.

## Test

`BlockedRetryTest`
