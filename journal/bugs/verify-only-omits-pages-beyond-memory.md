# `restore --verify-only` exited with 0 although it had omitted pages

## Found by

A review of the [check of archived redo](unreadable-page-blocks-restore.md).

## Symptom

With little memory, the command accepted a time whose restore leaves an unreadable page. It printed that it had omitted pages, but exited with 0.

## Cause

It checked only the lowest changed pages that fit in an eighth of the memory.

## Fix

It repeats the pass from the first omitted page until none remains. A single page whose redo exceeds the limit is merged with its stored history and compacted.

## Cost

Each pass reads the logs again. 50 GB of changed pages take about 25 passes on a machine with 16 GB. That was not measured.

## Test

`tests/regressions/verify_only_omits_pages_beyond_memory.py` and `RedoVerificationTest`.
