# A `regtype` value of a polymorphic type did not restore

## Found by

A lead of an independent model tester.

## Symptom

`COPY` of `"any"` or `anyarray` failed with `0A000`.

## Cause

The input of `regtype` used the lookup for column types.

## Fix

It accepts each name that its output writes. A round trip of the OIDs up to 20,000 had failed only for these seven
types.

## Cost

None.

## Test

`tests/sql/scripts/catalog_functions.sql`.
