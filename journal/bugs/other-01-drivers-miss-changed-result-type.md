# OTHER-1: After `ADD COLUMN`, drivers fail every cached `SELECT *`

## Found by

An independent model tester, report `clients`.

## Symptom

asyncpg, JDBC and ActiveRecord got `0A000` on every later call.

## Cause

They prepare the statement again only if the error's routine field is `RevalidateCachedQuery`, and
no error had that field.

## Fix

That error has the field.

## Cost

None.

## Test

`tests/regressions/drivers_never_recover_from_changed_result_type.py`.
