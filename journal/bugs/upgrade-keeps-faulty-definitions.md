# Definitions of 0.1.0 and 0.2.0 keep fixed bugs

## Found by

An independent model tester, with `upgrade_keeps_faulty_definitions.py`.

## Symptom

A dropped `UNIQUE` stays in force through its twin, a widened `timestamp(0)` default stays rounded, and a view with
`nullif(date, timestamp)::text` returns another text.

## Cause

Those releases stored two constraints and the rounded value. A view does not record its release, so the type of that
call shows only if it is the type of a column.

## Fix

None is possible, because the catalog lacks the information. The fixture and the sources of the releases show:

| Case | What is stored | What else stores the same |
|---|---|---|
| Default | `'2024-01-01 10:00:00'::timestamp`, without the fraction | A default that was written without one |
| Twin | Two constraints with consecutive ids | `CREATE TABLE` with one, then `ADD CONSTRAINT`. PostgreSQL keeps both, and dropping both would admit duplicates |
| View | Its text, in catalog format 4 | 0.2.0 and 0.3.0, which write that format too, and whose result is already PostgreSQL's |

The missing locale option identifies a cluster of 0.1.0, but not the release that created one of its views. The
changelog says how to find and repair these definitions.

## Cost

None.

## Test

`tests/known_issues/upgrade_keeps_faulty_definitions.py` is expected to fail.
