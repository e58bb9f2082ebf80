# ADMIN-12: Constructed JSON did not restore

## Found by

An independent model tester, report `backup`.

## Symptom

The restore failed with `22003` or `54001`.

## Cause

Constructors lacked the parser's limits on numbers and nesting.

## Fix

The parser accepts numbers beyond the range of a double. Constructors now limit the nesting
(WRONG-12), and a superuser's `COPY` accepts the deeper `json` values that earlier releases stored.

## Cost

A text with such a number is validated twice.

## Test

`BackupValuesTest`.
