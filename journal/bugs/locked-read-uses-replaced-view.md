# A read after a lock used a replaced view

## Found by

An independent model tester, report `ledger-record`.

## Symptom

After a write and an advisory lock, a `READ COMMITTED` transaction read the old definition of a view that the
previous holder had replaced, and committed.

## Cause

Only `SERIALIZABLE` read the guard of a view, so no other commit noticed the change.

## Fix

Every interactive transaction but a single query reads the guard, as a plain read of its statement. The commit
validates it whenever it validates that statement's rows.

So does a one-shot transaction that has used up its restarts for new locks. The first fix omitted it, as the report
`migration-fixes` showed.

## Cost

One more page read per view. Views share 256 guards, so the change of another view can cause a `40001`.

## Test

`tests/regressions/locked_read_uses_replaced_view.py`, `tests/regressions/one_shot_reads_replaced_view.py`
