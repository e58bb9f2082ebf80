# A stalled S3 server blocked the archiver's monitoring

## Found by

An independent model tester, with `stalled_s3_server_blocks_archiver_monitoring.py`.

## Symptom

`/ready` and `/metrics` did not answer, and nothing was logged.

## Cause

The only event loop read the repository.

## Fix

Another thread reads it. After 5 s without a result, the report says so, and its lag grows from the last one.

## Cost

None.

## Test

`tests/regressions/stalled_s3_server_blocks_archiver_monitoring.py`
