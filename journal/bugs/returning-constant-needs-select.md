# `RETURNING 1` required `SELECT`

## Found by

An independent model tester, as a lead without a script.

## Symptom

A role with only `INSERT` got `42501`.

## Cause

Every `RETURNING` counted as a read.

## Fix

It counts only if it reads a column of the target.

`ON CONFLICT (k) DO NOTHING` still needs no `SELECT`, unlike in PostgreSQL. It reveals no more than `23505`
does, and released programs may rely on it.

## Cost

None.

## Test

`RolesTest.EachStatementNeedsExactlyItsPrivileges`
