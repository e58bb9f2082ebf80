# A returning node deleted the only intact copy of a page

## Found by

Independent model testers.

## Symptom

One block was damaged on all six replicas, and nothing had read it yet. A replaced node returned and deleted its
quarantined snapshot within 1 s. The row then gave `XX001`.

## Cause

The proof of health (E7) counted a replica as recovered before its background scan had read any page.

## Fix

A health request carries the age of the snapshot, and the reply lists the segments that a scan has read in full since. A
snapshot is deleted only once some replica lists each segment. A replica that has found damage does not answer. While it
is asked, the scan runs at its highest rate.

## Cost

A snapshot stays for one scan at 26 MB/s, which is up to two days at 2 TB per node, instead of a second. It keeps the
replaced files of `pages/` for that long. A restart of the node starts the wait over.

## Test

`tests/regressions/quarantine_deletes_last_intact_page.py`
