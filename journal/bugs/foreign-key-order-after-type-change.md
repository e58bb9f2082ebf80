# After a type change, foreign keys ran in another order than in PostgreSQL

## Found by

`GeneratedSchemaChangeTest`, in 10 of 600 seeds.

## Symptom

A statement that violated two constraints reported the other one.

## Cause

PostgreSQL recreates the keys of a column whose type changes, so they run last.

## Fix

Those keys get new ids. Exempting `NOT VALID` ones, which an online build finds by id, made 36 of 1,000 seeds differ. So
an option of the table leads from the old id to the new one.

## Cost

That option stays until the table is dropped.

## Test

Seeds 25 and 97 of that test, and `TableRemovalTest.OnlineForeignKeyIsCompleted*`.
