# A loser of a few milliseconds reserved its pages for 2 minutes

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

After two different transactions had lost on one connection, the idle retry of the second blocked
all writes to its pages for 120 s.

## Cause

`Runner::discard_retry_state` zeroed the start time of the open transaction, so the uptime of the
machine counted as its duration.

## Fix

The start time is kept.

## Cost

None.

## Test

`tests/regressions/short_loser_reserves_for_two_minutes.py`
