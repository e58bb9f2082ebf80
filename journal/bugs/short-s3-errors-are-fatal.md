# Short S3 errors ended a backup or the archiver

## Found by

An independent model tester, with `short_s3_errors_end_backup_and_archiver.py`.

## Symptom

5 s of `503`, or one `408`, gave exit code 1.

## Cause

The client gave up after 3.1 s, and took `408` for a configuration error.

## Fix

It repeats a request for 60 s, also after `408`. The 3 s remain if the server has never answered, and after a signal.

## Cost

A lasting server error is reported after a minute. `prune_skips_verification_after_read_error.py` got a second run
with a final error, because its `503` is now outlasted.

## Test

`tests/regressions/short_s3_errors_end_backup_and_archiver.py`
