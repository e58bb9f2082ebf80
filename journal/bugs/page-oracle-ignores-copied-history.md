# The page oracle rejected a history that a peer had collected

## Found by

`quorate_simulator --waits --seed 855` at `8978126a`: "node 3 lacks a version of page 800000000012 that no writer has released".

## Cause

The checker was wrong. A replica with a gap relayed the history of a peer (T5), at which the reader's hold had expired. The oracle considered only the
silence at the relaying replica.

## Fix

Each `CopyPagesReply` passes what its sender could collect at that time to its destination, for the pages in that reply only. The seed passes at
`8978126a` with this change.

## Test

`PageOracleDeathTest.CopyOfAPageCarriesTheExpiryAtItsSource`
