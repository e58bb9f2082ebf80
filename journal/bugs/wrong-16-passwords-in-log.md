# WRONG-16: Passwords appear in the log and the monitoring views

## Found by

An independent model tester, report `recovery`. The manual had admitted it.

## Symptom

`CREATE USER ... PASSWORD` was in the slow statement log, `pg_stat_activity` and
`pg_stat_statements`.

## Cause

All three kept the text as it was sent.

## Fix

`redact_password` cuts a text at its first password. It does not parse, because the text can be
invalid or truncated, and it drops the whole remainder, so that no form of quoting needs to be
understood.

## Cost

Later statements in the same text are hidden too.

## Test

`ActivityTest.PasswordsReachNoLogOrView`.
