# After an upgrade from 0.3.0, every writer crashes at every start

## Found by

An independent model tester, script `upgrade_crashes_writers_on_old_key_markers.py`.

## Symptom

Within a second of each start, `CHECK(page != PageId::kNone)` failed, also on a restored page backup.

## Cause

Release 0.4.0 put its spill lists into 127 of the 4,096 trees in which 0.3.0 stored key markers. Some markers decoded as
a list entry with the commit marker 0. Others did not decode, and stopped the freeing of their list.

## Fix

The key tells the two apart: that of a list entry has 32 bytes, and that of a marker at most 13. The reclaiming transaction
erases markers, and refuses a list entry whose value does not match its key. Moving the lists was not built, because the
entries of 0.4.0 would need the same distinction.

`src/txn/reserved_pages.cc` lists every fixed page id, retired ones included, and asserts that none overlap.

## Cost

None. No format changes.

## Test

The script needs the old binary, so `create_key_marker_fixture` records its cluster and a backup for
`KeyMarkerTest.DataDirectoriesOpen` and `KeyMarkerTest.BackupRestores`. Also
`SpilledPageTest.KeyMarkersOfAnEarlierReleaseAreErasedFromTheLists`.
