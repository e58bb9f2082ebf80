# After a salvage, a short sequence repeated the id of a kept row

## Found by

An independent model tester, with `salvage_repeats_value_of_short_sequence.py`.

## Symptom

A sequence of 640 values had given out 20 whose reservation the salvage lost. `nextval` continued at 11.

## Cause

The [advance after a salvage](salvage-repeats-sequence-value.md) was limited to 1/64 of the remaining values, which bounds nothing.

## Fix

A sequence with at least eight margins left skips a whole margin. Any other one without `CYCLE` is marked, and `nextval` fails with `55000` and a hint. The mark is a
value of the counter's generation, so every `setval` clears it, and `RESTART` replaces the counter. A marked sequence shows its end as `last_value`, so the restore of a
logical backup or of `pg_dump` gives out no value either. The hint has the stored position.

| Option | Result |
|---|---|
| A reservation that crosses 1/64 of the sequence waits for every writer | Rejected without code. It slows short sequences in every cluster |
| Move the counter to its end | Rejected without code. The position is lost, and the error misleads |

## Cost

After a salvage, inserts that use a sequence with fewer than 268 million remaining values fail until the operator has set it. An `integer` sequence loses up to
an eighth of its remaining values instead of 1/64.

## Test

`tests/regressions/salvage_repeats_value_of_short_sequence.py` and `dump_after_salvage_repeats_value_of_short_sequence.py`. `salvage_repeats_sequence_value.py` required that a short sequence works at once. It now calls
`setval` with the position from the hint first, and expects the same values.
