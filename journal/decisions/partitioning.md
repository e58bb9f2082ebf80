# Partitioning

Status: in use.

## Problem

At 40,000 commits/s, events fill 2 TB in days, and `DELETE` costs as much as the inserts did. Job queues such as pg-boss
also need list partitions.

## Storage

Each partition is an ordinary table with its own copies of the inherited indexes, constraints and row triggers. So
`TableWriter`, foreign keys, online builds, verification, backups and the change feed know nothing of partitions. The
partitioned table has ordinary trees too, which stay empty: `ALTER TABLE` runs on it unchanged, and its clustered tree
guards the list of partitions. It stores the bounds as sorted intervals of index keys, so routing is one binary search.

## Planning

| Option | Result |
|---|---|
| One subplan for each partition, as in PostgreSQL | Not built. Planning and plan size grow with the partitions, parameters still need pruning at execution, and joins, `min`/`max` and index unions would each have to know about it |
| One plan against the partitioned table, whose scan operator dispatches to the partitions | Chosen. The planner gains only the pruning conditions and a flag that says whether the order matters. The operators of a partition are built at its first use |

The price is that partitions must have the same column order, and that joins and orders are chosen by the indexes of the
partitioned table. An index that only one partition has, as in pg-boss, replaces just the search of that partition.

An ordered scan reads range partitions one after the other if the order follows the key, and otherwise merges them. The
key slot of a scan starts with the partition's id, so locks, `UPDATE` and duplicate removal identify a row.

## Concurrent changes

C1 acts per tree, and only once a writer has applied the change. These rules cover the rest:

| Hazard | Rule |
|---|---|
| A writer with old bounds stores a row in the wrong partition | The commit proposes the new bounds of the attached table and of the default partition as `CHECK` constraints (`schema_proposal.h`). Only a violating write vetoes. Locking the default partition instead would lose to every write |
| A validated scan misses the rows of a new partition, so a parent row is deleted, or `SERIALIZABLE` has a cycle | Each scan reads the empty tree of the partitioned table, which a new partition locks. So a new partition inherits a propagated foreign key without marking the referenced table |
| A write goes to a partition that is dropped or detached | Both count as discarding data and as reusing a name, with the drop guard |
| A change of the partitioned table itself, such as a statement trigger or a rename, misses open writes, which touch none of its trees | It marks the trees of all partitions, and a lock or freeze of the table covers them. A change of only the list of partitions does not, so dropping a day leaves today's inserts alone |
| A `READ COMMITTED` reader of a dropped partition | A scan records each partition that it opens, whose guard the commit validates |

## Measurements

Three writers, six storage nodes and the load generator shared two cores of a busy machine, so only the ratios count. The
mix is `services` at scale 2, with and without `--with daily-partitions`, in four alternating runs at 600 commits/s.

| CPU time per commit, in µs | Unpartitioned | Three tables with 90 partitions each |
|---|---|---|
| Writers | 1,061, 986, 1,093, 1,020 | 1,010, 1,047, 1,057, 1,072 |
| All nodes | 2,442, 2,285, 2,473, 2,324 | 2,284, 2,352, 2,340, 2,400 |

The mix only inserts into those tables. A query without a condition on the key costs one search per partition.

Dropping a day of 100,000 rows at 300 commits/s took 90–264 ms. The slowest commit of each five-second run, in ms from its
scheduled start, with retries:

| Runs alternated | |
|---|---|
| With a drop | 51, 118, 54, 52, 51, 49, 74, 53, 31 |
| Without | 46, 71, 31, 66, 59, 37, 33, 36, 49 |

The machine's load average was above 80, and the cause of the 118 ms is unknown.

## Checks

The differential scripts also passed against PostgreSQL 18. 23,700 random queries and updates on 158 random partitioned
schemas gave the same results as on unpartitioned copies. With the proposed bounds, the guard of the partition list, the
rule for detaching and the marks on partitions removed together, four cases of `PartitionTest` failed.
