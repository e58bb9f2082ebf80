# PL/pgSQL stores an array beyond the element limit

## Found by

An independent model tester, script `element_assignment_exceeds_array_limit.py`.

## Symptom

The row committed, but `COPY` and a logical restore could not load it.

## Cause

An assignment to an element checked only the size in bytes.

## Fix

It also checks the limit on elements.

## Test

`tests/regressions/element_assignment_exceeds_array_limit.py`
