# A slow consumer was disconnected as silent

## Found by

An independent model tester, with `slow_consumer_is_disconnected_as_silent.py`.

## Symptom

It never passed a large transaction, although it replied five times a second.

## Cause

The stream read replies only after 1,024 messages, and never while its output was blocked or while it skipped changes.

## Fix

It reads them after 1,024 changes or 256 KiB. If the timeout elapses while the output is blocked, another fiber looks
for new replies.

## Cost

A consumer that falls silent while the output is blocked is disconnected after up to twice the timeout.

## Test

`tests/regressions/slow_consumer_is_disconnected_as_silent.py` and `paused_consumer_is_disconnected_as_silent.py`.
`filtered_transaction_disconnects_consumer.py`, of another model tester, has the skipped changes.
