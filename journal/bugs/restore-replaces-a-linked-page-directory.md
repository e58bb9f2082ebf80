# A restore replaces a linked `pages/`, or fails on a mounted one

## Found by

An independent model tester, script `restore_removes_link_to_page_disk.py`.

## Symptom

A symbolic link to another disk was replaced by a directory, so the restored pages went to the disk of
the data directory. With a mount point, the node exited at every start.

## Cause

A node that awaits a restore removed `wal/` and `pages/` themselves.

## Fix

It removes only the entries whose names a node creates. The first fix removed every entry. An independent model tester
showed that this erased a backup repository on the linked disk, and the target of the `quarantine` link. `create-volume` still requires that both are absent, so the link or the
mount follows that command.

The second fix had one loose pattern, and erased a repository called `wal-2027-01` (`restore_erases_dated_directory.py`). `wal/` and `pages/` now
each have exact patterns for files and for directories, which also include the quarantine's `detached` and `lost-keys`.

## Cost

None.

## Test

`tests/regressions/restore_removes_link_to_page_disk.py`, `restore_erases_other_files_behind_linked_pages.py` and
`restore_breaks_quarantine_link.py`, and `restore_erases_dated_directory.py`.
