# A waiting cursor with a volatile routine lost the state of its `DECLARE`

## Found by

An independent model tester, script `waiting_cursor_starts_at_first_fetch.py`.

## Symptom

It returned a row that was inserted later, or failed with `0A000` after a plain query.

## Cause

To avoid side effects before a fetch, the whole waiting statement ran at the first fetch.

## Fix

Bind and `DECLARE` compute all rows while the routines can only read. At the first attempt of a side effect, which no
handler catches, they discard the rows and leave the query to its fetches. For such a query, both symptoms remain.

## Cost

A routine without side effects reads the state at the start, as in release 0.4.0. One with side effects runs twice up to
the first of them.

## Test

The script is in `tests/regressions`.
[A later fix](waiting-cursor-with-side-effect-starts-late.md) covers the side effects of a select list.
