# One unreadable page made a period of the archive unrestorable

## Found by

An independent model tester, with `unbuildable_page_blocks_restore.py`.

## Symptom

After release 0.4.0 had written redo that does not apply to an index page, every restore to a later time failed at its
last step, and left no cluster.

## Cause

The comparison of the restored replicas failed on a page that it could not build.

## Fix

That comparison hashes what it can build of such a page, and counts it. The restore completes, and exits with 1 and
the steps of the repair. `cluster verify` still fails.

## Cost

`--verify-only` applied no archived redo, and so accepted such a time. It now builds the pages that the logs write, and exits with 1. That reads the logs
and most page files once more.

## Test

`tests/regressions/unbuildable_page_blocks_restore.py`
