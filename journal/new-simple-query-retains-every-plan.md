# A 10 MB script of `INSERT`s took 2.1 GB

## Found by

An independent model tester, report `connectors`.

## Symptom

One simple query of 250,000 statements made the writer grow by 2,161 MiB.

## Cause

Each statement kept its plan and its execution until the query ended. The list was then destroyed
without yielding.

## Fix

A query of over 1,024 statements releases each plan after its use, and the destruction yields. The
writer now grows by 1,332 MiB, because the whole text is still parsed first.

## Cost

A re-execution of such a query plans again. Not measured.

## Test

`tests/regressions/simple_query_retains_every_plan.py`

`tests/known_issues/simple_query_parsing_has_no_memory_limit.py` shows what remains.
