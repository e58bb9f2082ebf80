# A routine of 0.4.0 with the type of an array column ended the writer

## Found by

An independent model tester, script `upgraded_routine_keeps_element_domain.py`.

## Symptom

A call ended the writer if a parameter had the `%TYPE` of a column made from `ARRAY(SELECT domain_column)`.

## Cause

The catalog repaired the domain of such a column, but not the copies in routines.

## Fix

`repair_array_domains` also repairs parameters and results.

## Cost

None.

## Test

`ReleasedDefinitionTest.RoutineGetsTheArrayOfAnElementDomain`.
