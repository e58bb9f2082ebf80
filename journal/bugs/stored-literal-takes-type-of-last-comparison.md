# A stored `BETWEEN` or `IN` changed its literal

## Found by

An independent model tester, script `stored_literal_takes_type_of_last_comparison.py`.

## Symptom

With `'2026-03-01 12:00' BETWEEN a_timestamp AND a_date`, a view missed rows, a `CHECK` refused valid ones, and a partial unique index admitted duplicates.

## Cause

The trace of the binding has one entry for each literal, which the last comparison overwrote.

## Fix

A constraint, index, default or trigger condition is stored as its comparisons if the literal has several types. A view keeps its text, so its literal becomes that of the most precise
date or time type, from which the others read the same value as before.

## Cost

A view that compares one literal both as a date or time and as an unrelated type fails with `0A000`.

## Test

The script, in `tests/regressions`, and `tests/sql/scripts/ddl_frozen_literals.sql`.
