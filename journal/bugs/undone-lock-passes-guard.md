# An undone row lock took a sequence value out of lock order

## Found by

An independent model tester, script `undone_lock_passes_guard.py`.

## Symptom

A transaction locked a held row in a savepoint, took the next `CACHE 1` value, rolled back to the savepoint and
committed. So did the holder.

## Cause

Exclusive holders share an armed guard, because they conflict on the row's leaf. The rollback removed that conflict.

## Fix

After a rollback to a savepoint, each lock that has needed a guard also counts as a shared lock, and so disarms the
guard at the commit. Never adopting a guard was rejected: it costs a commit for each transaction that reads the clock
under a lock. As with `FOR SHARE`, a transaction that never commits disarms nothing. A waiting session is exempt,
because its rivals among waiting sessions would get `40001`; beside a holder that does not wait, its undone lock can
still pass.

## Cost

Such a transaction can fail the open holders of the same guard, also if its rollback has not released the lock.

## Test

The script is in `tests/regressions`.
