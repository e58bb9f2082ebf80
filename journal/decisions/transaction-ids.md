# Transaction ids

## Problem

`pg_xact_status` must answer on any writer, also after the id's writer has died, and must not slow
transactions that never ask for an id. No option was benchmarked; they were compared on paper.

## Options

| Option | Verdict |
|---|---|
| One row per id in a shared tree | Concurrent interactive transactions would conflict on its last leaf |
| Search the commit logs | They are truncated, so outcomes would expire or hold back truncation |
| A private tree (lane) per open transaction | Chosen: the outcome is an ordinary write of the transaction, atomic with it |

Consecutive commits of a lane share one entry, so space grows only with aborts.

## Details that the first sketch missed

- Exclusive use of a lane is not enough. If the previous holder committed after this transaction's
  snapshot, the write still conflicts. A transaction therefore takes only a lane that was released
  before its snapshot.
- Taking the oldest free lane would cycle through all of them, so that a transaction with an old
  snapshot never finds one and the number of lanes keeps growing. Taking the newest eligible lane leaves
  old ones idle.
- After an unknown outcome, the entry that closes the run also reads the run exclusively. Otherwise a
  leaf split between the two could let "aborted" be followed by "committed".
