# DATA-10: `DROP IDENTITY` drops a sequence of another schema

## Found by

An independent model tester, report `schema`.

## Symptom

A sequence of the same name in `search_path` was dropped, and the right one stayed.

## Cause

The sequence was looked up again by its unqualified name.

## Fix

It is dropped by its id.

## Cost

None.

## Test

`TableRemovalTest.DropIdentityDropsTheSequenceOfItsOwnSchema`.
