# A renamed publication sent changes without a key

## Found by

An independent model tester, script `renamed_publication_sends_changes_without_key.py`.

## Symptom

A lagging consumer got the updates and deletions of a dropped publication without their key column.

## Cause

The [fix for such publications](renamed-publication-inherits-dropped-definition.md) took all columns from the renamed one, whose list can omit the key if it publishes only inserts.

## Fix

A former publication that publishes updates or deletions adds its columns of the replica identity.

## Cost

None.

## Test

The script, in `tests/regressions`.
