# `EXISTS (... LIMIT 1)` takes quadratic time without an index (open)

## Found by

An independent model tester, report `sql-clients`.

## Symptom

Over 20 s for 100,000 rows, against 0.06 s without the `LIMIT`.

## Cause

Only a subquery whose root is a filter becomes a join.

## Fix

Not attempted. The result is right, and the statement can be cancelled.

## Cost

None.

## Test

`tests/known_issues/exists_with_limit_rescans_table.py` is expected to fail.
