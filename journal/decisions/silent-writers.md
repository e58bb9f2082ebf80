# Snapshots of silent writers

## Problem

A backup got `72000` after 13 to 45 s of restarts and partitions. Storage forgot a writer's snapshots
after 5 s without a heartbeat. Two more causes showed in the code: a restarted node collected versions
as soon as it heard any one writer, and a writer without a quorum or an epoch sends no heartbeats.

## Options

| Option | Verdict |
|---|---|
| Keep every silent writer's versions for 30 minutes | Each dead writer would cost 30 minutes of versions: 3.6 million on a page with 2,000 writes per second |
| Collect once the writer's epoch is closed | A partitioned writer's epoch is closed after 1 s, and its read-only transactions outlive that |
| Store the snapshots in the checkpoint | A new stored format, for the one case that gossip leaves open |
| **One minute for any silent writer, 30 if it reported a snapshot older than 1 s** | Chosen. Peers repeat the report, so it survives a rolling restart |

The open case is a restart of all replicas at once while the writer stays away for over a minute.

Keeping the versions was not enough for the backup: a page fetch fails with `57P03` after 5 s. The
backup now returns to a savepoint, repeats the `COPY` in the same snapshot and skips the rows it has.
