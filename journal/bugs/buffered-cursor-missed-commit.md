# A buffered cursor missed an acknowledged commit

## Found by

An independent model tester, script `buffered_cursor_misses_commit.py`.

## Symptom

With replay or waiting, a cursor at a kept snapshot returned an old row without `40001`, also in strong mode, if a write came between `DECLARE` and `FETCH`.

## Cause

The write buffers the cursor, so the cursor's reads counted as its own. A replayed or waiting write does not confirm those, and a fetch from the buffer confirms
nothing.

## Fix

Buffering confirms its reads at once. With waiting, it precedes the start of the write.

## Cost

The write gets the `40001` that the fetch would have got.

## Test

That script, in `tests/regressions`.
