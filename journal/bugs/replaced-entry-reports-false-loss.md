# A replaced entry reported lost commits after a salvage

## Found by

An independent model tester, report `final-fixes`.

## Symptom

A node that a salvage had excluded returned at a full restart. Log 0 reported `commits are lost` until a second restart.

## Cause

[Dependencies count as evidence](rollback-to-staggered-copies.md). That node's last entry was unchosen, and the salvage had
discarded its dependency.

## Fix

An entry from before the last forced restart gives no such evidence.

## Cost

A valid dependency from before that restart is no evidence either.

## Test

`tests/regressions/replaced_entry_reports_false_loss.py`
