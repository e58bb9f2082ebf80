# A small sender failed a block with many notifications

## Found by

An independent model tester, script `small_sender_fails_notifying_block.py`.

## Symptom

A block whose writes exceeded 16 MiB only with its notifications got `40001` from a `NOTIFY` on another channel.

## Cause

It chose a shared lane because it still buffered, and outgrew its buffer while it wrote to that lane.

## Fix

Up to 16 MiB of notifications do not count towards the buffer's limit. A sender of more gets a separate lane.

A slow one-shot sender with `quorate.max_retries = 0` still reports its loss. No fix was attempted, because separate lanes conflict with each other too.

## Cost

A placement can have 32 MiB.

## Test

`tests/regressions/small_sender_fails_notifying_block.py`. `tests/known_issues/sender_without_retries_gets_conflict.py` is expected to fail.
