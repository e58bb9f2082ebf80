# ADMIN-20: After a forced restart, no membership change could commit

## Found by

An independent model tester, report `operations`.

## Symptom

A dead node was never replaced, and `drain` timed out.

## Cause

The nodes kept a version whose commit was discarded. The controller changed nothing unless the stored version
was equal to it.

## Fix

A stored version that is lower is replaced by the adopted one. If the snapshot was merely old, that write
conflicts and runs again.

## Cost

None.

## Test

`tests/regressions/force_restart_freezes_membership.py`.
