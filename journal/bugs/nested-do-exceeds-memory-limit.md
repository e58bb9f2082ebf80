# Nested `DO` blocks exhausted a writer's memory

## Found by

An independent model tester, script `nested_do_exceeds_memory_limit.py`.

## Symptom

A recursive function that executed large `DO` blocks grew the writer by more than 2,500 MiB.

## Cause

The body of a `DO` is one token of the `EXECUTE` text, so its syntax trees and plans were not charged.

## Fix

`charge_source_text` charges both kinds of text.

## Cost

A `DO` block is tokenized once more, and a large one leaves less memory to its variables.

## Test

The script, in `tests/regressions`.
