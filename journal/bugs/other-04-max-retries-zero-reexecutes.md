# OTHER-4: `quorate.max_retries = 0` did not report every loss

## Found by

An independent model tester, report `clients`.

## Symptom

On a writer with several threads, a loser was executed again.

## Cause

A conflict that was found before the vote counted as a race between threads.

## Fix

It counts as a loss if the winner is another writer, or if the execution took over 10 ms. A shorter
one still follows its own writer's attempt, as it would on one thread.

## Cost

None.

## Test

`tests/regressions/max_retries_zero_still_reexecutes.py`
