# A restart moved a sequence behind an insert whose default was indirect

## Found by

An independent model tester, script `sequence_restart_misses_indirect_default.py`.

## Symptom

A migration set a sequence to `max(id)` beside an insert, and both committed. The default belonged to a domain or only to the partitioned table, or named the sequence as text.

## Cause

Only a `regclass` literal in the default of the column itself tied a table to a sequence.

## Fix

`list_default_sequences` uses the effective defaults of the table and its ancestors. A `nextval` without such a literal counts for every sequence.
A restart also locks each table that its transaction has read, if it has changed the table, or if a routine can fill its columns.

## Cost

More migrations lock a table, and need a retry if it is busy.

## Test

The script, in `tests/regressions`, and `TableExclusionTest.RestartFailsAnOpenInsertWithAnIndirectDefault`.
