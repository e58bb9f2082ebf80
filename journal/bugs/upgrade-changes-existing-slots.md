# The upgrade changed the output of a `test_decoding` slot

## Found by

An independent model tester, script `upgrade_changes_existing_slots.py`.

## Symptom

A slot of 0.4.0 also showed unpublished tables, so a consumer that copied its changes into one consumed its own rows.

## Cause

Nothing distinguished such a slot from a new one.

## Fix

New slots have format version 2. One of version 1 starts no recording, and shows only the events of publications, also beside a new slot.

## Cost

An existing slot must be created again to show every table.

## Test

`tests/regressions/upgrade_changes_existing_slots.py`
