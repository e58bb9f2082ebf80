# A retired node does not adopt its release through a writer

## Found by

An independent model tester, report `retirement-volume-fixes`.

## Symptom

With its successor down, a retired node that reached only the writer kept its old membership. Commits continued.

## Cause

That of [the stale node](stale-node-behind-writer-never-rejoins.md). It affects a retired node since that needs a report of pages.

## Fix

The [quarantine](../decisions/replica-quarantine.md) has replaced the reports of pages, so a retired node needs no evidence.

## Test

`tests/regressions/retired_node_behind_writer_never_rejoins.py` and `RetiredSurvivorTest.AdoptsItsReleaseThroughAWriter`.
