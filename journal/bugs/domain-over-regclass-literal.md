# A literal with a cast to a domain over `regclass` did not follow its relation

## Found by

An independent model tester, with `domain_over_regclass_literal_has_no_dependency.py`.

## Symptom

With `DEFAULT 'depots'::relation_name`, each `INSERT` got `42P01` after a rename of `depots`, and the dump did not load.

## Cause

Only a cast to the built-in type marks a stored literal as the name of an object. A literal under another cast got none.

## Fix

`freeze_literals` adds that cast below the one to the domain, for each type of object name.

## Cost

An existing default or `CHECK` gets the cast only when it is set again or restored.

## Test

The script, in `tests/regressions`.
