# A node whose certificate had expired answered `/ready` with 200

## Found by

An independent model tester, report `platform`.

## Symptom

New clients failed, while load balancers kept the node.

## Cause

Readiness ignored the expiry.

## Fix

Such a node is not ready. The first fix ignored `ca.crt`; the earliest expiry in the whole chain now counts.

## Cost

None.

## Test

`tests/regressions/expired_certificate_reports_ready.py`.
