# OTHER-7: `40001` without any rival

## Found by

An independent model tester, report `histories`.

## Symptom

A block that read one table and wrote another got `40001`, because the row that it had read was overwritten
just after its first query.

## Cause

A write must see every commit that was acknowledged before its transaction. That is checked against a sync
point, which is the state when its round completes, and so includes some later commits.

## Fix

A transaction block that may write synchronizes before its first query, and so needs no confirmation. A sync
point cannot tell the earlier commits from the later ones, so nothing cheaper is exact.

A batch that looks read-only and arrives whole still takes no round trip. If it reads a table and then turns out
to write, through `setval` or a locking view, it is confirmed as before.

## Cost

One round trip to storage per block that is not `READ ONLY`.

## Test

`CurrentWriteTest`, `StaleWriteTest` and `tests/regressions/serialization_failure_without_rival.py`.
