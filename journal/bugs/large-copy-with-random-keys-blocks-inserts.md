# A large `COPY` with random keys blocks a busy table (open)

## Found by

An independent model tester, report `orm-clients`.

## Symptom

A `COPY` of 600,000 rows into a table with a random `uuid` key did not commit within 270 s beside short inserts, which waited
up to 136 s. Without them it took 21 s. The machine was overloaded. Commit `9e4685c` also failed, in one run of 90 s.

## Cause

Not established. It resembles [the starving block](large-insert-with-random-keys-starves.md).

## Fix

None was attempted. With a `bigserial` key, the `COPY` committed in 8.5 s.

## Cost

None.

## Test

`tests/known_issues/large_copy_with_random_keys_blocks_inserts.py` is expected to fail.
