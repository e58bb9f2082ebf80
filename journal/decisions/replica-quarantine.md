# A node quarantines the replicas that a membership releases

## Problem

Adopting a membership drops a node's released logs and erases its released segments. Rule E6 therefore had to prove that
every adoption was safe, from evidence that is available before the cluster has recovered. Five fixes added such evidence, and
testers bypassed each:

| Evidence | Bypassed by |
|---|---|
| [Three non-empty disks](../bugs/unconfirmed-membership-erases-replicas.md) | [Empty nodes that had fetched entries](../bugs/salvage-erases-replaced-survivors.md) |
| Three intact WALs | [Lost page stores](../bugs/nodes-without-pages-erase-survivor.md) |
| A report of pages | [Relays that renewed it](../bugs/page-evidence-never-expires.md), [an intermediate version](../bugs/intermediate-membership-erases-survivor.md) |
| The same for retired nodes | [An emptied page store](../bugs/node-without-log-reports-pages.md), [lost WALs](../bugs/intermediate-membership-bypasses-holders.md) |

Stricter evidence also made [nodes wait for each other](../bugs/stale-nodes-wait-for-each-other.md) within the fault limit.

## Options

| Option | Result |
|---|---|
| More evidence | Rejected without code. Real proof is a recovered cluster, whose recovery can need the adopting node |
| Delay only the erasure of the pages | Rejected without code. A salvage needs the logs and the assignment too |
| A snapshot at every release | Rejected without code. A node is silent while it copies its WAL, and one version can release nodes of all three zones |
| A snapshot unless the node has recovered and has a quorum | Rejected without code. A quorum expires by ticks, so a paused node still has one |
| A snapshot unless the node has a recent proof of health | Chosen: rule E7 |
| Hard links to the WAL files, copied before their next write | Rejected without code. It needs no space at first, but puts a copy of 16 MiB on the commit path |

One proof serves both to skip a snapshot and to delete it. Its age counts from the request, by the clock. Only a node with a
snapshot, a learner or a retired node asks for it, twice a second.

A snapshot is a complete data directory, so a salvage from it needs no new command. The reports of pages are deleted from E6. Its
count of holders stays, because without it one discarded disk would divert copies whose rollback was not declared.

## Cost

- A node that has missed a move is silent while it copies its WAL, and cannot rejoin without space for that copy.
- While any group has fewer than four recovered replicas, each release creates a snapshot.

## Limits

- Copies that [rejoin a discarded history](../../docs/recovery.md#without-the-declaration) delete their snapshots once a writer runs in it.
- A deletion [also waits for a scan](../bugs/quarantine-deletes-last-intact-page.md) of every segment.

## Test

`LostPagesTest`, `RetiredSurvivorTest`, `RocksDbStoreTest.SnapshotKeepsTheValuesAndTheLostKeysOfItsTime`, and the three scripts that call
`check_salvage`, which follows the manual.
