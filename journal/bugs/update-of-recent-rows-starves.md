# An UPDATE that matches a few newly inserted rows lost in every retry

## Found by

An independent model tester, report `billing-record`.

## Symptom

A transaction block updated about 1,000 of 20,000 rows, one region of 20, while 60 connections inserted rows with random
regions. All 25 immediate retries got `40001`. The tester saw it commit with a fixed cutoff, and as a one-shot transaction.

## Cause

From the tester's reading and controls: each connection inserts into its own leaf. A retry reserves only the leaves that
the last attempt wrote and those split off them (`Runner::add_lost_pages`). Other leaves get a matching row before the
retry's snapshot, so the retry writes them without a reservation, and `RowPlacer::check_leaves` fails its commit.

## Fix

The retry [reserves the whole tree](large-insert-with-random-keys-starves.md).

## Cost

All writes to the table wait for that retry.

## Test

`tests/regressions/update_of_recent_rows_starves.py`
