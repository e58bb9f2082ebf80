# WRONG-20: An asyncpg cursor sees later writes of its transaction

## Found by

An independent model tester, report `clients`.

## Symptom

A cursor that was opened before an `UPDATE` returned the updated rows.

## Cause

asyncpg opens a cursor with Bind alone, and a portal started only at its first Execute.

## Fix

A query that modifies nothing starts at its Bind, unless its Execute follows directly. It is then a
running portal, like a declared cursor.

## Cost

None.

## Test

`ExtendedQueryTest.APortalReadsTheStateAtItsBind`, at each isolation level.
