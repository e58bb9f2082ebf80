# Pooled retries of a long block never committed

## Found by

An independent model tester, as a lead without a script.

## Symptom

A `READ COMMITTED` block of 1.5 s that reads a hot row after a write lost all of 8 attempts on different connections. Release 0.4.0 did not validate that read.

## Cause

Only a loser of under 1 s left its pages for a retry on another connection, and only for 1 s, which a pool can spend on another writer.

## Fix

Every loser with few pages leaves them, for 1 s plus 16 times its duration.
A first version did so at the first loss. A tester's `abandoned_long_loser_blocks_row_later.py` then stalled a row for 6 s behind an unrelated idle block, so a
long loser now needs a second loss.

## Cost

A short transaction with the same opening statement can take over the reservation, and wait for it.
After two long losers have given up, an idle one can still stall their pages for twice their duration.

## Test

`pooled_retry_of_long_block_starves.py`.
