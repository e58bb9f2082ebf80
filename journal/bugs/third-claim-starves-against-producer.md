# A worker that claims three jobs starved beside a producer

## Found by

An independent model tester, report `row-lock-fixes`.

## Symptom

All 30 attempts got `40001`.

## Cause

A regression of [protecting claimed jobs](claimed-job-does-not-protect-search.md), in no release. The third search
failed as stale, and that loss named no page to reserve.

## Fix

A stale search names its leaves.

## Cost

The producer waits for the retry.

## Test

`tests/regressions/third_claim_starves_against_producer.py`
