# WRONG-4: Reads before the first lock are validated only up to a limit

## Found by

An independent model tester, report `histories`.

## Symptom

A transaction committed although a row that it had read before its first lock had changed.

## Cause

The list of those reads silently stopped at 4,096 changes of leaf.

## Fix

It holds distinct leaves, up to the 262,144 pages that a transaction can validate. Beyond that, the locking
statement fails with `54000`.

The other limits in `src/txn` were read for the same mistake. Each selects a coarser or slower method, or
drops a hint.

## Cost

Some tens of bytes per leaf that is read after the first statement. Not measured.

## Test

`TransactionLimitTest.EveryReadBeforeTheFirstLockIsValidated`
