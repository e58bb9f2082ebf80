# Read errors that end leave intact page stores unreadable

## Found by

An independent model tester, report `platform`.

## Symptom

After 1 s of `EIO` on all six nodes, no replica had the pages, even after a restart, although no
file was damaged.

## Cause

A table file that could not be read was moved to `damaged/` and never read again. Its keys went into
one list with all other lost keys.

## Fix

The lost keys of each such table have their own file. Whenever the store opens, it salvages a table
that now passes its checksums again, and forgets those keys. A longer retry before the first salvage
was rejected, because it would only move the threshold.

## Cost

If no peer has the pages, the node must be restarted after the errors have ended.

## Test

`tests/regressions/transient_read_errors_discard_pages.py`.
