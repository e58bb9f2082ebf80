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

## Two further causes

The script later failed once on a loaded machine. With four clusters on three cores it failed 12 of
12 runs, and 0 of 2 with 0.1.0.

**Reused write numbers.** A store that had opened without a table numbered the next writes of a
directory key from the last one that it could read. When the table returned, two writes shared one
number, the directory counted fewer writes than the stored total, and D1 took every page for
damaged, on every replica. One checkpoint between the errors and the restart was enough. If only an
older table was unreadable, this happened since writes have numbers; e67ba277 kept the total in
memory, which extended it to the loss of all tables. Now the numbers skip a random distance of at
least 2^40 whenever a directory key is reported lost. Skipping to the stored total was rejected,
because that total can be unreadable too. Ignoring a deficit after a salvage was rejected, because
it would hide a real loss.

**Rebuilding after a read error.** The script fails only `pread`. Three consecutive failed reads of
`CURRENT`, which RocksDB reads with `fread`, made the store discard its manifest and record every
key as lost for good. Now a read error causes a rebuild only if it repeats eight times, each after a
successful read of a new, uncached file. Otherwise the node retries each second. Never rebuilding
was rejected, because one bad sector in a manifest would then need an operator.

## Cost

If no peer has the pages, the node must be restarted after the errors have ended.

## Test

`tests/regressions/transient_read_errors_discard_pages.py`, `TemporarilyUnreadableFileTest` and
`TransientReadErrorTest`, which starts the errors at each read of a salvage.
