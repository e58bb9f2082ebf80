# A loop over a cursor counted as polling

## Found by

An independent model tester, with `cursor_loop_is_taken_for_polling.py`. No release has this bug.

## Symptom

Under `READ COMMITTED`, a one-shot function that fetched from a cursor, or counted in a `WHILE`, and repeated one lookup for 1.5 s became interactive, and got `40001` in every attempt.

## Cause

For [`PollingDetector`](polling-routine-fails-or-never-ends.md), only an iteration of `FOR` or `FOREACH` was progress.

## Fix

So is a move of a cursor to a further row. Its first fetch is not, because a polling loop can open the cursor each time.
An iteration is also progress if its conditions read other integer values than those of the previous one.

## Cost

A loop that never sleeps, and tests a counter or fetches several rows in each iteration, is not recognized as polling. Each condition hashes its integer variables.
Dates and times count too, so a loop that copies the clock to a variable is not recognized either: an independent model tester showed that with the expected failure `polling_with_deadline_variable_never_ends.py`.
Without them, a bounded loop over days would count as polling again.

## Test

The script and `tight_polling_loop_never_ends.py`, in `tests/regressions`.
