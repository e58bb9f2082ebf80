# The upgrade took a moved table for a renamed publication, and missed a renaming

## Found by

An independent model tester, with `upgrade_publishes_changes_of_dropped_publication.py` and `upgrade_misses_renaming_of_publication.py`.

## Symptom

A lagging consumer got the rows of a dropped publication whose table its own had gained. Another skipped the commits before a renaming whose old name an older publication had taken.

## Cause

[The inference](upgrade-skips-changes-of-renamed-publication.md) examined only the current unpartitioned members other than the moved table.

## Fix

It also uses the id of that table's member. One from before both versions proves a renaming. One between them contradicts it, if the publication had other tables.

## Cost

Some histories of 0.4.0 remain ambiguous. A move still counts as a renaming if a later `SET TABLE` has replaced the member, or if the publication had no other table.
A renaming counts as a move if it follows a `SET TABLE` without effect and takes the name of a dropped publication. One without tables has stored nothing.

## Test

Both scripts, in `tests/regressions`. The last case is the expected failure `upgrade_misses_renaming_without_tables.py`.
