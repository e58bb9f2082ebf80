# A `NOWAIT` of twelve busy rows starved

## Found by

An independent model tester, report `row-lock-fixes`.

## Symptom

All 8 attempts got `40001`.

## Cause

The statement failed at its first changed row, so the retry did not reserve the later rows.

## Fix

Before it fails, it takes plain locks on up to 1,024 of its remaining rows.

## Cost

Their writers wait for the retry. The test commits its fifth attempt.

## Test

`tests/known_issues/nowait_of_changed_rows_starves.py`

The fix is incomplete: on a busy machine, all 8 attempts failed in 2 of 7 runs. The script is an expected failure.

## Second attempt

A reservation lasts twice as long as the last attempt, but a failed statement ends its attempt early. So the next
reservation expired too. Now a retry whose statement fails after its reservation has expired counts as having taken
500 ms. An idle client's next attempt can therefore block those pages for 1 s.
`BlockedRetryTest.TurnAfterAFailedStatementCoversTheLaterStatements` fails without that.

That did not fix the script. On one core that six busy loops shared, it failed 1 of 6 runs, and 0 of 7 without the change.
With three busy loops, 24 of 24 clients committed within seven attempts. The remaining cause is unknown. One suspicion
is that a loss on an already reserved leaf does not count towards reserving the others.
