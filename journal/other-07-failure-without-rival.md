# OTHER-7: `40001` without any rival (open)

## Found by

An independent model tester, report `histories`.

## Symptom

A block that read one table and wrote another got `40001`, because the row that it had read was overwritten
just after its first query.

## Cause

A write must see every commit that was acknowledged before its transaction. That is checked against a sync
point, which is the state when its round completes, and so includes some later commits.

## Fix

Not attempted. A sync point cannot tell the earlier commits from the later ones. The only known fix is a sync
round before the first query of every block.

## Test

`tests/known_issues/serialization_failure_without_rival.py`, an expected failure.
