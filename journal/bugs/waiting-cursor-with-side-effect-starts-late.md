# A waiting cursor whose function writes started at its first fetch

## Found by

An independent model tester, script `waiting_cursor_with_side_effect_starts_late.py`.

## Symptom

It returned a row that was inserted after its `DECLARE`, or failed with `0A000` after a plain query.

## Cause

Its side effects belong to the fetches, so [the whole query](waiting-cursor-starts-at-first-fetch.md) was left to them.

## Fix

The plan is split (`plan_cache/output_split.h`). `DECLARE` or Bind reads, locks and buffers the rows without the volatile part of the select list.
Each fetch computes that part for its rows, at no snapshot, so the statements of its functions wait like any other.

The query still starts at its first fetch if the side effect is in a condition, a sort key or under `OFFSET`, or shares a column
with a subquery or a stable routine. [A later fix](waiting-cursor-with-writing-condition-starts-late.md) keeps its snapshot.

## Cost

Such a cursor locks and buffers all its rows at its start, like any other waiting cursor. Under `LIMIT`, a fetch gets `0A000` if the function changes
its own row, which PostgreSQL would skip.

## Test

The script, in `tests/regressions`.
