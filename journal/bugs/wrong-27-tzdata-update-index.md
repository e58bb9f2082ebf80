# WRONG-27: An update of `tzdata` makes an expression index miss rows

## Found by

An independent model tester, report `operations`.

## Symptom

After the rules of a zone had changed, a search by local time missed a row.

## Cause

Nothing recorded the rules with which the keys had been computed.

## Fix

The catalog stores a checksum of the offsets of the zones that each index tree uses. A writer with other
rules does not read the index, fails writes to it with `55000`, and reports it in `cluster verify
--tables`. An index of an earlier release has no checksum until it is rebuilt.

## Cost

After such an update, the table cannot be written until `REINDEX`.

## Test

`tests/regressions/known_10_tzdata_update_corrupts_index.py`.
