# OTHER-23: The WAL grew to 15 times `log_retention_mb`

## Found by

An independent model tester, report `storage`.

## Symptom

With a node down and unbatched commits, a retention of 16 MiB took 234 MiB.

## Cause

Truncation counted the entries' size in memory, but each frame is padded to 4,096 bytes.

## Fix

The number of WAL files is limited too, except for entries that an archiver still needs.

## Cost

With small unbatched commits, a returning node must copy pages after fewer missed commits.

## Test

`WalLimitTest.PaddingCountsAgainstTheRetention`.
