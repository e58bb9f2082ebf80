# An emptied page store without a used log reports pages

## Found by

An independent model tester, report `page-evidence-fixes`.

## Symptom

A repair replaced two of nine nodes, and the other seven later lost `pages/`. One that held no used log started first. A replaced
node then erased the last pages of its segments. This is beyond the fault limit.

## Cause

From reading the code: the emptied page store checkpoints its segments before it has learned that any log is truncated, so it
[reports their pages](new-nodes-without-pages-erase-survivor.md) under rule E6.

## Fix

None. Ignoring a checkpoint without entries was not tried. The intact nodes of a new volume have such checkpoints too, so a
node could wait for them within the fault limit.

Copy the survivors before a salvage.

## Test

`tests/known_issues/node_without_log_reports_pages.py`, an expected failure.
