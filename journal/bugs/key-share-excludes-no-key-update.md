# `FOR KEY SHARE` and `FOR NO KEY UPDATE` skipped each other's rows

## Found by

An independent model tester, as a lead without a script.

## Symptom

With waiting, and `SKIP LOCKED` or `NOWAIT` on both sides, these two modes conflicted. In PostgreSQL they do not.

## Cause

Their named locks had only a shared and an exclusive mode.

## Fix

The row locks of waiting sessions have two further modes. Sessions that do not wait keep the conflict, because one of the two commits would fail.

## Cost

None.

## Test

`tests/regressions/key_share_excludes_no_key_update.py`
