# Nested `DO` blocks exhausted a writer's memory

## Found by

An independent model tester, script `nested_do_exceeds_memory_limit.py`.

## Symptom

A recursive function that executed large `DO` blocks grew the writer by more than 2,500 MiB.

## Cause

The body of a `DO` is one token of the `EXECUTE` text, so its syntax trees and plans were not charged.

## Fix

`charge_source_text` charges both kinds of text. A first version also charged a client's own block, and refused one of 2.4 MB with
`writer_work_mem_mb = 256`, as a tester's `large_do_block_exceeds_memory_limit.py` showed.

## Cost

A nested `DO` block is tokenized once more. A large one leaves less memory to its variables, or gets `53200` on a small writer.

## Test

Both scripts, in `tests/regressions`.
