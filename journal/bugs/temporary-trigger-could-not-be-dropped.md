# A role could not drop the trigger of its temporary table

## Found by

Independent model testers, script `temporary_table_commands_are_refused.py`.

## Symptom

`DROP TRIGGER` gave `42501`. A function that creates a temporary table gave `0A000` if its query also called a stable function.

## Cause

The lists of statements on temporary objects lacked `DROP TRIGGER`. A query with a stable function forbids schema changes, because its snapshot refers to the definition of each changed table.

## Fix

`DROP`, `ALTER` and `COMMENT ON TRIGGER` are in those lists. The second refusal stays, and is now in the manual: a later change or a rollback of the new table would free a definition that the snapshot uses.

## Cost

None.

## Test

The script in `tests/regressions`, which now requires that refusal.
