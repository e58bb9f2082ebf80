# An interactive fallback repeated an earlier sequence value

## Found by

An independent model tester, script `interactive_fallback_repeats_earlier_sequence_value.py`.

## Symptom

With waiting, the versions that a function stored in one row descended.

## Cause

[The check](waiting-update-stores-earlier-sequence-value.md) applied only after a lock of the same statement. In an interactive continuation, each statement of
the function is one of its own.

## Fix

In an interactive transaction, a turn of an earlier statement counts too.

## Cost

None.

## Test

That script, in `tests/regressions`.
