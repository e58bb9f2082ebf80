# A restart and a nextval both committed, and a value repeated

## Found by

`sequence_restart_repeats_concurrent_values.py`, in one of two runs of all scripts beside compilers.

## Symptom

`nextval` returned a value from the old counter, and again from the counter of a committed `RESTART`.

## Cause

The restart reads the counter and writes its marker. A reservation reads the marker and writes the counter. The two keys are adjacent, so they usually conflict
on their leaf. After a split between them, that was a write skew.

## Fix

Writing a marker locks its counter.

## Cost

None that was measured.

## Test

`sequence_restart_misses_value_on_other_leaf.py` showed it in 8 of 8 runs without the fix.
