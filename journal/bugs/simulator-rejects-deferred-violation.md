# The simulator rejected a correct `23503` at `COMMIT`

## Found by

The developers, with `quorate_simulator --sql`, seeds 810000818 and 810002173.

## Symptom

`change_child` failed with `23503`, which it did not expect.

## Cause

The test was wrong. In both traces, a waiting `READ COMMITTED` block inserts a note with a deferred foreign key, and another session commits the deletion of the
referenced row before that block's `COMMIT` ends. By hand, that schedule gives `23503` in PostgreSQL 15 and Quorate, and `40001` in release 0.4.0.

## Fix

The program accepts `23503` only for that statement in a waiting `READ COMMITTED` block. The `INSERT` must have succeeded, and one of its referenced rows must then be gone.
A second reader agreed that the test was wrong, and asked for those two conditions.

## Test

Both seeds pass.
