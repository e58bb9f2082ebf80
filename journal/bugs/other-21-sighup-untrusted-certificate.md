# OTHER-21: SIGHUP installed an untrusted certificate

## Found by

An independent model tester, report `operations`.

## Symptom

New connections failed, while the log reported success.

## Cause

The reload checked the key and the name, but not the chain or the validity period.

## Fix

It verifies the certificate against the new `ca.crt` first.

## Cost

None.

## Test

`tests/regressions/sighup_loads_untrusted_certificate.py`.
