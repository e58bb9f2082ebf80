# SQL on the production engine in tests

## Problem

The SQL suites ran on a second transaction manager, which detected conflicts by key, and the
simulator never ran SQL. No test combined a schema change or a cascade with a fault.

## Unit tests

| Option | Verdict |
|---|---|
| One clock for the test and the cluster | Every test would need a fiber, and each commit would move the time that timeout tests measure |
| **A cluster that runs only while a call waits** | Chosen. 230 of 237 tests passed unchanged |

Six of the other seven assumed that rows of one page do not conflict, which the product never
promised. Most of the 150 ms that a volume took to start went into tables sized for a 1 GiB cache.

## Seeds

Replaying the committed transactions on a model needs their order, which snapshot isolation does not
define. Instead each write returns its changes as numbers, which commute.

Wrong guesses:

- That a client knows the changes of a commit whose outcome is unknown. A one-shot transaction
  withholds its rows, so 5 of 100 seeds failed until the client also recorded the withheld ones.
- That no level loses an update after a read without a lock. `READ COMMITTED` does, as in PostgreSQL.
- That a child keeps the parent row that its insert saw. Parents are validated by key, so in 1 of 800
  seeds it committed under a parent that had been deleted and inserted again. The workload's key now
  includes the parent's id.

The first 5,000 seeds found no fault in the product. Adding `CREATE INDEX` inside a block found a corrupt index within 300:
a replay writes with its old catalog, so it did not maintain an index that had been proposed since.
