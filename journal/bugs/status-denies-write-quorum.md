# `cluster status` printed "no write quorum" while commits succeeded

## Found by

An independent model tester, as an [open lead](../open-leads.md).

## Symptom

With each of two writers cut off from another zone, the summary said "2 of 6 replicas up: no write quorum".

## Cause

A storage node is `up` only with a direct link to every writer, but each writer needs only four of its own.

## Fix

The summary makes that statement only if no writer is `up`, and otherwise names the writer.

## Cost

After a real loss of the quorum, the statement appears up to 2 s later.

## Test

`tests/regressions/status_denies_quorum_in_partial_partition.py`.
