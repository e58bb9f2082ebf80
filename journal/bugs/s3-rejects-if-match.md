# An S3 server that rejects every `If-Match` blocked the archiver

## Found by

An independent model tester, with `s3_server_that_rejects_if_match_blocks_archiver.py`.

## Symptom

The only archiver waited for another one forever.

## Cause

Each failed condition counted as a lost race.

## Fix

If no other process has changed the lock object after three failures, the server is refused.

## Cost

The loser of a race learns that 0.5 s later.

## Test

`tests/regressions/s3_server_that_rejects_if_match_blocks_archiver.py`
