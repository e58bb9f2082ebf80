# After a pause of its writer, a query gets `72000` for a retained snapshot

## Found by

An independent model tester, report `node-fixes`.

## Symptom

A read failed at a snapshot age of 23 s, and succeeded 4 s later. The fix of HANG-2 had caused this.

## Cause

A read first loads the page at the writer's applied snapshot. While the writer catches up, storage
may have collected that version, and the read passed the error on.

## Fix

After that error, the read fetches the page at its own snapshot.

## Cost

None.

## Test

`tests/regressions/paused_writer_fails_retained_snapshot.py`.
