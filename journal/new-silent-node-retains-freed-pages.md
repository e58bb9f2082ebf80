# While a node is down, storage keeps every overwritten large value (partly fixed)

## Found by

An independent model tester, report `follow-up-fixes`.

## Symptom

With one of over six storage nodes down, or a writer, page stores grew at the write rate for up to 30 minutes.

## Cause

Both failures retain an old snapshot. S7 keeps the successor of its version, which for a later page is the
first, full revision, even once the page is freed.

## Fix

The snapshot for a silent storage node ends after `log_retention_mb` of redo, at which a salvage was already
limited. That of a silent writer must last 30 minutes, so that case is open. It needs a revision that records
only the origin of a page's first version. An empty redo in its place is unsafe: merged with a peer's copy, it
could replace the real one.

## Test

`NineNodeSalvageTest.VersionsForASilentNodeAreCollectedBeyondTheLogRetention`.
`tests/known_issues/stopped_writer_retains_freed_pages.py` is an expected failure.
