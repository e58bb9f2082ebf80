# After a full restart, autocommit updates use all their retries

## Found by

An independent model tester, report `shipment-record`.

## Symptom

Just after all nodes were killed and started, an autocommit `UPDATE` of a counter got `40001` within 0.3 s, with only six
clients. Three runs had 32 to 62 such errors in 16 restarts.

## Cause

Not established. The duration fits 100 re-executions of 2 ms.

## Fix

None. Synchronizing with the other writers before each re-execution after the 16th did not help, so an outdated base
version is probably not the cause.

## Cost

None.

## Test

`tests/known_issues/one_shot_exhausts_retries_after_full_restart.py`
