# HANG-15: a large `UPDATE` starved against inserts

## Found by

An independent model tester, report `commit-path`, and also `histories`.

## Symptom

An update of a whole table lost every execution while rows were appended. An update of a million
busy rows blocked short writes for 6 to 10 s.

## Cause

The loser claimed the pages of its last execution, but the inserts had moved on to new leaves.

## Fix

When its turn comes, `SplitTracker` follows the right links of the leaves that have changed, and the
ticket is extended by the new ones.

The blocking remains: writes to reserved pages wait for one execution, 7.3 s in the reported case.
Without that, the large update cannot commit: of two concurrent writes to a page, one must lose (P2).
PostgreSQL blocks these writes too.

## Cost

One more round of claims per extension. Not measured.

## Test

`tests/regressions/large_update_starves_against_inserts.py`

`tests/known_issues/large_update_blocks_short_writes.py` shows what remains.
