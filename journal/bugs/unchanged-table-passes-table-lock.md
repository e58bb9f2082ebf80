# A statement that changes no row passes a table lock

## Symptom

Under `READ COMMITTED`, a holder locks `guards`, counts table `b` and inserts into `a`. A rival runs a `DELETE` of no row or a query on
`guards`, counts `a` and inserts into `b`. The holder commits, then the rival, and both counts are 0. PostgreSQL makes the rival wait.

## Cause

The holder's commit marked only the clustered tree. The rival has no validated page there: it depends on the table's guard tree (W15).
In the other commit order, the holder fails, because it validates its reads.

## Fix

The commit of a holder that has written also marks the guard tree. Transactions without table locks do no additional work.
`SessionLocksTest.TableLockPreventsWriteSkewWithAStatementThatChangesNoRow` fails without the mark.

## The holder that reads its table

A mark exempts its own commit from earlier marks of that tree (C1). A holder that validates the guard tree would thus miss a concurrent
schema change of the table, so it set no mark at first. It now sets a [fence](table-lock-holder-ignores-schema-change.md), which has no such exemption,
and the rival's count is [validated](../decisions/read-committed.md). The test is `tests/regressions/unchanged_table_passes_table_lock.py`.
Two alternatives were considered and not implemented:

- A second guard tree for table locks adds a validated read to every reader that writes.
- A holder could validate the catalog tree instead. Every unrelated schema change would fail it, and possibly its own auxiliary commits.
