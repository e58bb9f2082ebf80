# One slow replica delayed each commit of 2 MB by 2 s

## Found by

Independent model testers.

## Symptom

The documented wait is 1 s per 16 MiB.

## Cause

Each registration of spilled pages waited for up to 1 s. The registrations of a transaction start at 1 MiB, and double
from there.

## Fix

The wait is proportional to the number of pages that are registered.

## Cost

None.

## Test

`tests/regressions/slow_replica_stalls_megabyte_commits.py`
