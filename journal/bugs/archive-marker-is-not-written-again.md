# An archive gets a gap after one failed write of its marker

## Found by

An independent model tester, script `failed_archive_marker_write_is_not_repeated.py`.

## Symptom

The write of `archived` failed once on the storage nodes. After a later restart beside a stopped
archiver, the nodes dropped its entries, and the archive had a gap.

## Cause

A node recorded the marker as written before the write, and only logged a failure.

## Fix

A failed write makes the marker's contents unknown, and is repeated after a second. A marker whose
existence cannot be determined at a start counts as present.

## Cost

None.

## Test

`tests/regressions/failed_archive_marker_write_is_not_repeated.py`.
