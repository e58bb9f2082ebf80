# OTHER-25: `cluster verify` failed under an idle timeout

## Found by

An independent model tester, report `operations`.

## Symptom

"version 1 has been collected" on a healthy cluster.

## Cause

The database's timeout ended the transaction that pinned the snapshot.

## Fix

That connection gets the settings of the other maintenance connections.

## Cost

None.

## Test

`tests/regressions/verify_outlasts_timeout_and_move.py`.
