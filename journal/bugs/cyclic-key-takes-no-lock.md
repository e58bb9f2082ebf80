# A primary key from a `CYCLE` sequence took no lock

## Found by

An independent model tester, as a lead without a script.

## Symptom

With waiting, an insert got `23505` for a row that an open transaction had deleted, and did not wait for an equal uncommitted key.

## Cause

A generated key counted as unused, and so needed no turn.

## Fix

Once a transaction has used a `CYCLE` sequence, its generated keys take turns. A statement that is repeated after a wait repeats its values
of such a sequence, because the next one can be in use.

## Cost

A round trip for each such insert.

## Test

`tests/regressions/cyclic_key_takes_no_lock.py`
