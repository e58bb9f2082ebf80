# OTHER-13: `ON CONFLICT DO NOTHING` gets `23505` during an index build

## Found by

An independent model tester, report `applications`.

## Symptom

A duplicate failed until the build of the unique index had ended.

## Cause

A maintained index rejected duplicates, but only a readable one was an arbiter.

## Fix

Without a conflict target, every maintained unique index is an arbiter. An entry of an incomplete one
counts only if its row still has the key.

## Cost

None.

## Test

`IncompleteChangeTest.DoNothingSkipsTheDuplicatesOfAnIncompleteIndex`.
