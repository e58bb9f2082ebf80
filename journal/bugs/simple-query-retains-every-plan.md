# A 10 MB script of `INSERT`s took 2.1 GB

## Found by

An independent model tester, report `connectors`.

## Symptom

One simple query of 250,000 statements made the writer grow by 2,161 MiB.

## Cause

Each statement kept its plan and its execution until the query ended. The list was then destroyed
without yielding.

## Fix

Releasing each plan after its use left 1,332 MiB, because the whole text was still parsed first. A text of
over 64 KiB is now divided between statements, and only one part is held parsed, with its plans. All parts are
parsed once before the first runs, so a syntax error still prevents all execution.

For 100,000 statements, the writer now grows by 64 MiB instead of about 530 MiB.

## Cost

Such a text is parsed three times, and a re-execution parses and plans again. Not measured.

## Test

`tests/regressions/simple_query_retains_every_plan.py`, `simple_query_parsing_has_no_memory_limit.py`;
`LargeBatchTest.*Script*` for what must not change.
