# An explicit primary key took no lock, so a mutex admitted two transactions

## Found by

An independent model tester, script `key_equal_to_sequence_value_takes_no_lock.py`.

## Symptom

With waiting, a second insert of a key did not wait if the first transaction had fetched an equal value from any sequence, or had written it by an `UPDATE` of a `serial` key. A seat was booked twice.

## Cause

The guess that a key is generated, which was made for its placement, also omitted its row turn.

## Fix

Only a key that the default has produced omits the turn. A key that a `BEFORE INSERT` trigger replaces had the same bug, and takes it too.

## Cost

With waiting, an insert of a key that the client has fetched with `nextval` takes a round trip, like any other explicit key. Not measured.

## Test

The script, in `tests/regressions`, and `ImplicitLockTest.KeyThatNoDefaultHasProducedIsLocked`.
