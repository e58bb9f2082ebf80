# An emptied page store without a used log reports pages

## Found by

An independent model tester, report `page-evidence-fixes`.

## Symptom

A repair replaced two of nine nodes, and the other seven later lost `pages/`. One that held no used log started first. A replaced
node then erased the last pages of its segments. This is beyond the fault limit.

## Cause

From reading the code: the emptied page store checkpoints its segments before it has learned that any log is truncated, so it
[reports their pages](nodes-without-pages-erase-survivor.md) under rule E6.

## Fix

The replaced node [quarantines its data directory](../decisions/replica-quarantine.md) before it adopts its release. The reports of pages are deleted.

## Test

`tests/regressions/node_without_log_reports_pages.py`
