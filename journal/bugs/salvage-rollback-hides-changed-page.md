# A node that returned after a salvage served an outdated page

## Found by

Independent model testers.

## Symptom

The node copied the changed pages from the survivor, was `up`, and lacked a version that the salvage had kept.

## Cause

A checkpoint lists an origin only for the last version of each page. The rollback erased that version's whole run, and
marked only runs that it shortened. The page then had no origin, so scans for changed pages skipped it (D6).

## Fix

The rollback marks every remaining run of a page that it changes.

## Cost

None.

## Test

`tests/regressions/salvage_rollback_hides_changed_page.py`
