# A new column with the default of a domain violated its foreign key

## Found by

An independent model tester, script `domain_default_skips_foreign_key_validation.py`.

## Symptom

`ADD COLUMN ... REFERENCES` left orphans under a validated key.

## Cause

The rows were filled from the effective default, but scanned only if the column had a default of its own.

## Fix

Both use `Catalog::get_default_sql`. So does the test for a generated primary key.

## Cost

Such a statement reads the table.

## Test

The script, in `tests/regressions`.
