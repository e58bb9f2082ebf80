# ActiveRecord stored `false` for `true` with `DEFAULT 'False'`

## Found by

An independent model tester, report `orm-clients`.

## Symptom

ActiveRecord read the default `'False'::boolean` as true, and so omitted a true value from its `INSERT`.

## Cause

A stored expression kept the spelling of a literal. PostgreSQL prints the value.

## Fix

A string that is read as a boolean is stored as `true` or `false`. At first, an explicit cast remained, and ActiveRecord found
no default in `true::boolean`. A tester showed that, report `late-sql-fixes`. The cast is now removed.

## Cost

Existing defaults keep their spelling until they are set again. A default such as `.5`, which ActiveRecord did not recognize either, is now stored as `0.5`.

## Test

`tests/regressions/boolean_default_keeps_spelling.py` and `cast_boolean_default_is_unreadable.py`
