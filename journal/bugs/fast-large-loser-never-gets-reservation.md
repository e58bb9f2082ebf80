# A large but fast loser never got its reservation

## Found by

An independent model tester, report `billing-record`.

## Symptom

A transaction block that used over 6,400 pages got `40001` in all 12 attempts, and short writes waited behind each.

## Cause

A ticket places 6,400 claims a second, and its timeout was 1 s plus twice the last execution.

## Fix

The timeout includes twice the time that placing the claims takes.

## Cost

A retry of 32,768 pages can wait 10 s longer, and short writes of those pages wait with it.

## Test

`tests/regressions/fast_large_loser_never_gets_reservation.py`
