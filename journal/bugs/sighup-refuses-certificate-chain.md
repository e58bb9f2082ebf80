# SIGHUP refused a certificate that came with its intermediate CA

## Found by

An independent model tester, report `disk-operations`.

## Symptom

A renewal was not loaded, although a start accepted the same file.

## Cause

The check that OTHER-21 added read OpenSSL's chain of the certificate, but Asio stores intermediates as extra certificates.

## Fix

It reads the extra certificates, as the expiry metric now does too.

## Cost

None.

## Test

`tests/regressions/sighup_refuses_certificate_chain.py`
