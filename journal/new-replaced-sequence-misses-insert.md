# The conversion of a serial to an identity repeats ids (open)

## Found by

An independent model tester, report `snapshot-fixes`.

## Symptom

A migration started the new sequence at `nextval` of the old one. Ten ids of a concurrent insert were
generated again.

## Cause

A migration that replaces a sequence locks the table only if it has read the table. A read of the old sequence
does not count.

## Fix

Not attempted. The other form in that report, a default that changes to an existing sequence, is
[fixed](new-restart-misses-concurrent-inserts.md).

## Cost

None.

## Test

`tests/known_issues/replaced_sequence_misses_insert.py` is expected to fail.
