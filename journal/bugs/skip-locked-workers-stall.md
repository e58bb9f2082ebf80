# `SKIP LOCKED` workers with a subquery on their queue stalled

## Found by

An independent model tester, report `transaction-fixes`.

## Symptom

They fell from 225 commits per second to 1.

## Cause

A regression of the fix of [DATA-12](data-12-skip-locked-corrupts-index.md), in no release. The placement
compared every read once the row's leaf had changed.

## Fix

It compares only point reads, which include those that locate index entries.

## Cost

None.

## Test

`SkipLockedTest.WorkersWhoseFirstStatementScansTheQueueAllCommit`.
