# One-shot updates starved a transaction block

## Found by

An independent model tester, script `one_shot_updates_starve_transaction_block.py`.

## Symptom

A block never got a row that six clients kept updating in one-shot transactions of 100 ms.

## Cause

One-shot claims share a turn, and each passed the waiting block after 200 ms.

## Fix

A claim passes by time only if its mode conflicts with no grant. A one-shot claim behind another transaction therefore
waits for the one-shot holders, and the deadlock search has that edge.

## Cost

One-shot transactions that lock rows in opposite orders can get `40P01` while blocks wait for those rows, as in
PostgreSQL.

## Test

The script is in `tests/regressions`.
