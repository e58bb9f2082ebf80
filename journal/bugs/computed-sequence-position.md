# A position computed from `RETURNING id` moved a sequence back

## Found by

An independent model tester, script `computed_sequence_position_repeats_values.py`.

## Symptom

After `INSERT ... RETURNING id` and `setval(s, id + 2)`, the sequence repeated a value of another connection.

## Cause

The default took `id` from a range that another connection's had followed. The check for outdated values covered `currval` and `lastval` across transactions, but not a default.

## Fix

`may_derive_position` also counts a default's outdated value, if no table has been read since and the position lies between that value and the end of the reserved ranges.
That `setval` gets `0A000`: it is either computed or a reset, and the first repeats values.

A position beyond all ranges stays open. The sequence repeats nothing then, but the client's own block can hold another connection's values. Refusing it would also refuse
`setval(s, 1000000)` on any pooled connection that has last inserted a row, and the server receives the same statement in both cases.
A second reader found no gap. Refusing only after `RETURNING` still hits every ORM, and only a commit for each value makes it the newest, which is `CACHE 1`.
PostgreSQL 15 with `CACHE 32` gives the script's importer 21 and its rival 33, so its block overlaps too.

## Cost

A deliberate reset into that interval needs a read of a table, a utility statement or `DISCARD SEQUENCES` first.

## Test

That script, which fails without the fix. `computed_sequence_block_overlaps_other_range.py` is an expected failure.
