# A large DELETE of parent rows loses to FOR UPDATE of any other row of the table (open)

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

Trigger: a transaction of over 16 MiB, or with DDL, deletes or locks many rows that a foreign key references.
It loses to any `FOR UPDATE` of that table, and its retry blocks them all.

## Cause

A regression of the fix of [WRONG-2](wrong-02-parent-lock-ignores-open-child.md). All keys of an index share a
few marker pages, on which a transaction that does not buffer its writes conflicts by page. This comes from
reading the code.

## Fix

Not attempted.

## Test

`tests/known_issues/key_markers_conflict_by_page.py`, an expected failure.
