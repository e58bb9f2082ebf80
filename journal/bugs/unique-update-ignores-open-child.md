# An update of a parent's unreferenced unique column ignored an open child insert

## Found by

An independent model tester, report `promise-record`.

## Symptom

A transaction numbered an invoice and summed its lines, and a concurrent line committed too.

## Cause

PostgreSQL locks such a row as `FOR UPDATE` does. Only a change of the referenced key changed its marker.

## Fix

A change of any unique key without expressions locks the referenced keys.

## Cost

Such an update writes one more page for each referenced index. Not measured.

## Test

`ReferencedKeysTest.OpenChildLosesToAChangeOfAnotherUniqueColumn`
