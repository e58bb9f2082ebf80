# The first rolled-back write of a table passes an open UPDATE

Status: fixed by [validating every read after the first write](../decisions/read-committed.md). The markers and both attempts below are gone.

## Symptom

A `READ COMMITTED` worker updates a mark and reads the jobs. A producer commits a job, begins a transaction, and updates the old
version of the mark. The worker commits, and then the producer rolls back. In PostgreSQL, the producer would have waited and found the
new version. An explicit value for a key that the worker has just generated passes in the same way.

## What it breaks

It breaks the guarantee that a transaction which locks rows has a result that PostgreSQL allows, or gets `40001`: the producer got neither.
Its `COMMIT` gets `40001`, so the result reaches no stored row, and each page still has one winner. An application is harmed only if it
acts on the result of a write that it then rolls back. That rollback sets the table's permanent
[marker](../decisions/read-committed.md#which-reads-stay-validated), which closes the window.

## Why no marker closes it

A buffered write sends nothing before its commit. So the worker's writer receives the same messages with and without the producer's
`UPDATE`, and the producer's writer the same with and without the worker's. Without the `UPDATE`, the worker must commit, because
a plain read fails no commit. A fix must give up one of those two properties.

| Option | Cost |
|---|---|
| Validate every read after an `UPDATE` (tried) | See below |
| Set the marker before the result of each write | The same, because the worker's own `UPDATE` sets it |
| Publish each written row before its result | A commit for each writing statement |
| Fail the `ROLLBACK` with `40001` | In use, see below. The client already has the result, and drivers expect no error there |
| A worker whose plain reads have changed commits a barrier, and each writer answers with markers for its open writes of those rows | Votes on every plain read, and a wait for all writers in that case. Not tried; it is the only option that keeps both the guarantee and the commit |

## First attempt

One line in `RowTransaction::put` set `validates_later_reads_`. The test passed, but the generated key remained.
Closing that too leaves no plain reads.

The `services` mix reads nothing between an `UPDATE` and its commit unless it has locked a row, so it did not change.
These are alternating runs of 4 s, with 32 clients on three cores of an overloaded machine:

| | Commits/s | `40001` |
|---|---|---|
| Plain reads | 848; 708; 1,018 | 4.1%; 4.2%; 3.6% |
| Validated | 855; 669; 1,177 | 3.5%; 4.1%; 3.4% |

But three cases of `StatementSnapshotTest` failed. A query after an `UPDATE` kept its old result and failed the commit, and a large
`UPDATE` lost to one insert outside its range. Those happen in plain use, so the change was not kept.

## Second attempt: the rollback reports it

The producer now gets `40001` from its `ROLLBACK`, its `ROLLBACK TO`, or in place of a statement's error, as it would have from its `COMMIT`.
An error for every first rollback of a changed row would hit plain use, so two conditions narrow it (W15):

- A worker has committed on that table with a plain read that was outdated. Until one has, placements vote on up to eight plainly read leaves.
  A changed leaf fails no commit, but leaves a permanent record, which also ends those votes.
- A row that the producer used has changed by a sync point after its marker.

The same check covers a smaller window that had no test: a commit between the snapshot of a locking clause or unique violation and its marker.

A client that acts before its transaction has ended, disconnects, or rolls back without a quorum still gets no error. The barrier would close that too,
but was not built: every commit with an outdated plain read would wait for a commit of every writer, and would fail while one is unreachable.

## Considered without code

| Option | Objection |
|---|---|
| Fail every first rollback that has no quorum | The guarantee would then hold for each transaction that ends. But during an outage, `ROLLBACK` would fail in plain use, for all applications, and replace the error that caused it |
| The same, only if the writer knows an outdated read record | A partitioned writer does not learn of the record, so the case would remain |
| Send a claim with the `sync_logs` round of each write | Claims expire, so they cannot carry a safety rule |

## Tests

`tests/regressions/first_rolled_back_write_passes_open_update.py` and `StatementSnapshotTest.ReadIsValidatedWhileARivalHasYetToRollBack`
