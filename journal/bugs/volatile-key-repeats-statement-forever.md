# With waiting, an insert of a volatile key never ended

## Found by

An independent model tester, script `volatile_unique_key_repeats_forever.py`.

## Symptom

A one-shot `COPY`, or an `INSERT` under `REPEATABLE READ` or `SERIALIZABLE`, was executed until its cancellation if a unique key came from `clock_timestamp()` or `gen_random_bytes`.
[Locking every explicit key](explicit-key-takes-no-lock.md) would have extended that to the keys that a trigger sets.

## Cause

Each execution had another key, and so lacked its turn. Only a transaction that can continue interactively had a limit.

## Fix

After 8 claims, the transaction keeps its turns and requests no more, as a large one does. Its commit is then validated as that of a session that does not wait.

## Cost

Such a statement is executed 9 times, and can give a waiting holder of one of its last rows `40001`.

## Test

The script, in `tests/regressions`.

## The same cause

The bound also ends the repetition of a one-shot transaction that changes its own new row in a table without a primary key. An independent model tester
found that too: `tests/regressions/waiting_update_of_inserted_row_repeats_forever.py`.
