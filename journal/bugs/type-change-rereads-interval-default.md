# A type change turned a default of 30 days into 30 seconds

## Found by

Two independent model testers, reports `operator-tools` and `sql-clients`.

## Symptom

`interval day DEFAULT '30'` was altered to `interval`, and new rows stored 30 seconds.

## Cause

The literal was stored without a cast, so the fields of the current type interpreted it.

## Fix

The type change first replaces the literal by its value.

## Cost

None.

## Test

`tests/sql/scripts/ddl_type_changes.sql`
