# The holder of a table lock that rolled back passed an open reader

## Found by

An independent model reviewer, as a lead. The script is `rolled_back_lock_holder_passes_reader.py`.

## Symptom

Under `READ COMMITTED`, a worker had read a table. Another session locked or altered it, saw a later commit of a third, and missed the worker's.
It rolled back, and nobody got `40001`. PostgreSQL makes it wait for the worker. After a `ROLLBACK TO` of the `ALTER TABLE`, it could even commit.

## Cause

A holder counts as running at its end, where it fails the open readers. A `ROLLBACK` did not validate its reads there, and an undone schema change failed no reader.

## Fix

If a query has followed the lock or the change, the rollback validates the reads and fences the altered tables. A commit fences those that `ROLLBACK TO` has restored.

**A disconnect remains open** (`disconnected_lock_holder_passes_reader.py`), because its results are already sent. So does a commit of the reader in the milliseconds
between the validation and the fence. Only results of a transaction that commits nothing are affected. The first two of these designs were built and removed:

| Design | Objection |
|---|---|
| A fence before each result of the holder | The script passed. But each fence is a schema change, after which every transaction that has written keeps its snapshot. A query of a busy table then gave `40001` to the holder and to an unrelated transaction, which both commit without it |
| One fence of the table's guard before the holder's first query, which lets other snapshots move past it | The script passed. But a worker that had written the table still committed, and one that starts after that query is not fenced. A read-only block that ends during the hold newly got `40001`. A fence before each query would fail such blocks for a whole migration |
| A fence at the request (rule B of the design review) | A reader that starts during the hold passes it. It also needs a record of each uncommitted schema change |
| A reader fails while another session holds the lock | Every retry fails until the holder ends |

## Cost

Such a rollback takes one more round trip, and can get `40001`. After a schema change it also waits for every writer, and fails the open users of the table.

## Test

The script, in `tests/regressions`.
The simulator's client required that every `ROLLBACK` succeeds, and now accepts `40001` under `READ COMMITTED` if the block has sent `LOCK` or a schema change.
