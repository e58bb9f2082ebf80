# A retired node does not adopt its release through a writer (open)

## Found by

An independent model tester, report `retirement-volume-fixes`.

## Symptom

With its successor down, a retired node that reached only the writer kept its old membership. Commits continued.

## Cause

That of [the stale node](new-stale-node-behind-writer-never-rejoins.md). It affects a retired node since that needs a report of pages.

## Fix

None was attempted. The rule is kept, because without it that node can erase the last pages.

## Test

`tests/known_issues/retired_node_behind_writer_never_rejoins.py` is expected to fail. Many runs miss the required sequence, and are skipped.
