# After an upgrade, damaged WALs made the intact ones look foreign

## Found by

An independent model tester, report `disk-fixes`.

## Symptom

With two damaged WALs and two lagging replicas, the first start waited for an operator.

## Cause

A regression of the fix of [ADMIN-4](admin-04-foreign-subdirectory.md), in no release. E5 counted only a node without any
entry as a possible holder, but a damaged log keeps its start.

## Fix

Each history says whether its replica is intact.

## Cost

None.

## Test

`LegacyLogCheckTest`.
