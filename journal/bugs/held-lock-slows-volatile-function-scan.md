# A held lock cost a round trip for each call of a `VOLATILE` function

## Found by

An independent model tester, script `held_lock_slows_volatile_function_scan.py`.

## Symptom

Under `READ COMMITTED`, a scan of 20,000 rows with a lookup function took 3.5 to 5.9 s instead of 0.1 s. This was a regression of 349963d9.

## Cause

While the session held any named lock, each query of the function requested its own sync point.

## Fix

Only a lock of the current statement requires that. `handle_new_lock` and a new snapshot discard the batch's sync point, so that the next one follows every earlier lock.

## Cost

None.

## Test

None in CI: the script compares durations, and no metric counts the sync points. It passes with the fix.
