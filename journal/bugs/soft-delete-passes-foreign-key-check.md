# A soft delete passed a foreign key check

## Found by

An independent model tester, script `soft_delete_passes_foreign_key_check.py`.

## Symptom

A `BEFORE DELETE` trigger marked a customer without orders as deleted, while another transaction added an order. Neither waited, and both committed.

## Cause

Only the write took the `UPDATE` lock and locked the referenced keys, and a cancelled change never reaches the write.

## Fix

Before its row triggers, a `DELETE` locks the row as `FOR UPDATE` does. So does an `UPDATE` whose `SET` names a unique key, as in PostgreSQL.

## Cost

On a table with a `BEFORE UPDATE` row trigger, an `UPDATE` that assigns a key its old value now conflicts with foreign key checks.

## Test

The script, in `tests/regressions`, and `ImplicitLockTest.CancelledChangeOfAKeyBlocksForeignKeyChecks`.
