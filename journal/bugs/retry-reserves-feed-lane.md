# HANG-13: A slow loser blocks its writer's commits on every published table

## Found by

Independent model testers, with the scripts below.

## Symptom

While a transaction of 3 s was executed again, inserts into an unrelated published table waited for it.

## Cause

Its reservation included the leaf of its feed lane. Its lease had ended, so each later commit got that lane.

## Fix

A retry reserves no lane.

## Cost

None.

## Test

`tests/regressions/reservation_blocks_published_tables.py`
