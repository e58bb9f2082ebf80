# A routine of 0.4.0 with `DEFAULT NULL` did not restore

## Found by

Independent model testers, with `released_null_default_fails_restore.py` and
`restored_null_default_makes_call_ambiguous.py`.

## Symptom

A restore or dump rejected the routine with `42P13`, and then its dependents. After the first fix, calls of an overload
got `42725`.

## Cause

That release discarded the default, so the signature has a required parameter after an optional one. The first fix
supplied `DEFAULT NULL` at the restore, which made the routine accept fewer arguments.

## Fix

A restore, and a session with the settings of a dump, accept the signature unchanged. A new backup or dump writes
`DEFAULT NULL`, which PostgreSQL needs, only if no other routine has that name.

## Cost

PostgreSQL does not load an overloaded routine with such a signature.

## Test

`RestoreScriptTest.RestoresASignatureWhoseNullDefaultAnEarlierReleaseDiscarded`,
`tests/regressions/restored_null_default_makes_call_ambiguous.py` and `dump_fails_on_released_definitions.py`.
