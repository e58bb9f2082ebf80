# `\copy` drops the rows after a line `\.`

## Found by

An independent model tester, report `orm-clients`.

## Symptom

A CSV file of four rows loaded one, although the manual promised `22P04`.

## Cause

psql 15 stops reading its file at that line, so the server never sees the other rows.

## Fix

No fix is possible in the server: psql sends the same bytes for a file that ends there, as every plain dump does. The manual
states the limit.

## Cost

None.

## Test

None. PostgreSQL 15 has the same result.
