# A rolled-back `setval` ended the protection of a salvaged sequence

## Found by

An independent model tester, with `rolled_back_setval_ends_salvage_protection.py`.

## Symptom

After a salvage, `TRUNCATE`, `setval` and `ROLLBACK`, a short sequence gave a value below a kept id.

## Cause

A deferred `setval` increments the generation of the shared counter, which cleared its mark of an unknown position.

## Fix

`SequenceCounter::increment_generation` keeps the mark. Only the counter that takes the position loses it.

## Cost

None.

## Test

The script, in `tests/regressions`.
