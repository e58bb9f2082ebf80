# OTHER-22: A node whose page store did not open was never replaced

## Found by

An independent model tester, report `recovery`.

## Symptom

It kept its replicas beyond `replace_after_s`.

## Cause

It kept reporting a disk that was not stalled.

## Fix

It reports a stalled disk to the writers.

## Cost

None.

## Test

`tests/regressions/unopenable_page_store_is_never_replaced.py`.
