# A locking cursor returns a row that was updated to the same values

## Found by

An independent model tester, report `parcel-record`.

## Symptom

A `FOR UPDATE` cursor returns a row that its transaction has updated since `DECLARE`, if no value changed.
PostgreSQL skips the row. The returned values are current.

## Cause

`RowStream::read_buffered_row` detects an update by comparing the stored bytes.

## Fix

`WrittenRows` now has the position of each write. Using it was at first rejected without an implementation: it stores only hashes, so a
collision would skip an unchanged row, and it stops recording after 65,536 writes. But the hashes have 64 bits
and a random seed, and the rows of a cursor can be exempt from that limit.

## Cost

None.

## Test

[Fixed later](../decisions/cursors-refuse-early-rows.md): `tests/regressions/locking_cursor_returns_updated_row.py`.
